// Package drive shows all namespaces of a user at one mount point, and stores only what is used.
//
// Each namespace has a private backing directory, which the ordinary sync engine keeps in sync with stubs in place of
// the files that are not needed here. Package fusefs serves those directories. Nothing here commits; see journal/drive.md.
//
// The cache directory contains:
//
//	lock               excludes a second drive
//	memberships.json   the namespaces, for a start without the server
//	namespaces/ID      a backing directory, with the changes that are not yet acknowledged
//	names.json         the namespaces that each name has led to
//	links/ID           a symlink to the synced directory that stands for a namespace
//	ballast            space for the engines, which is released when the volume is full
//	blocks             the disposable cache of package readcache
package drive

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

const (
	// DefaultCacheSize is the default of Config.CacheSize, and MinCacheSize its lower bound.
	DefaultCacheSize, MinCacheSize = 20 << 30, 16 << 20
	// stateName is the only entry that a drive creates in Config.CacheDirectory.
	stateName = "tessera-drive"
)

// Config configures Run.
type Config struct {
	Mountpoint string
	// CacheDirectory is empty for the default.
	CacheDirectory string
	// CacheSize bounds the content that the server has too, apart from pinned files. It is 0 for the default.
	CacheSize int64
}

// GetStateDirectory avoids the user's cache directory by default, because cleaners would delete unsent changes.
func (c Config) GetStateDirectory() (string, error) {
	if c.CacheDirectory != "" {
		return filepath.Join(c.CacheDirectory, stateName), nil
	}
	home, err := os.UserHomeDir()
	if err != nil && os.Getenv("XDG_STATE_HOME") == "" {
		return "", fmt.Errorf("--cache-directory is required: %w", err)
	}
	return filepath.Join(cmp.Or(os.Getenv("XDG_STATE_HOME"), filepath.Join(home, ".local", "state")), stateName), nil
}

// ErrUnsupported is the result of Run outside Linux.
var ErrUnsupported = errors.New(`the drive runs only in Linux; use "tessera sync" with --only or NAMESPACE:PATH`)
