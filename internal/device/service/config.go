// Package service is the background service of one user. It runs the directories and the drive
// of its configuration file with one syncer.Manager. Commands change that file and then request a reload.
package service

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/gofrs/flock"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/device/drive"
	"github.com/tessera-drive/tessera/internal/device/saves"
	"github.com/tessera-drive/tessera/internal/device/syncer"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
)

const configFormatVersion = 1

// Entries of a Home.
const (
	configName      = "config.json"
	configLockName  = "config.lock"
	processLockName = "service.lock"
	notifiedName    = "notified.json"
	logName         = "service.log"
)

const lockRetryInterval = 20 * time.Millisecond

// Home is the private directory of a user's service. It also names the socket.
type Home string

// FindHome does not create the directory.
func FindHome() (Home, error) {
	directory, err := os.UserConfigDir()
	if err == nil {
		directory, err = syncer.ResolvePath(filepath.Join(directory, "tessera", "service"))
	}
	return Home(directory), err
}

func (h Home) getPath(name string) string { return filepath.Join(string(h), name) }

// GetLogPath returns the log file on platforms without a system journal.
func (h Home) GetLogPath() string { return h.getPath(logName) }

func (h Home) create() error { return atomicfile.CreateDirectory(string(h), 0o700) }

// Config is what the service runs.
type Config struct {
	FormatVersion int `json:"format_version"`
	// The limits are in bytes per second, and 0 is unlimited.
	UploadLimit   int64       `json:"upload_limit,omitempty"`
	DownloadLimit int64       `json:"download_limit,omitempty"`
	Directories   []Directory `json:"directories,omitempty"`
	Drive         Drive       `json:"drive,omitzero"`
}

// UnmarshalJSON refuses an unknown key, because a damaged or misspelled one would silently stop the entries beneath it.
func (c *Config) UnmarshalJSON(data []byte) error {
	type fields Config
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode((*fields)(c))
}

// Directory is a synced directory. The rest of its binding is in the directory itself.
type Directory struct {
	// Path and GivenPath are those of syncer.Directory.
	Path      string          `json:"path"`
	GivenPath string          `json:"given_path,omitempty"`
	Namespace api.NamespaceID `json:"namespace"`
	// Options are the defaults if they are zero.
	Options Options `json:"options,omitzero"`
}

// Options are the flags of "tessera sync" that apply to one directory.
type Options struct {
	MaxDeletionCount    int           `json:"max_deletes"`
	SettleDelay         time.Duration `json:"settle_delay_ns"`
	RemovalDelay        time.Duration `json:"delete_delay_ns"`
	OpenFileTimeout     time.Duration `json:"open_file_timeout_ns"`
	IsPolling           bool          `json:"poll,omitempty"`
	AllowsUnsafeRenames bool          `json:"allow_unsafe_renames,omitempty"`
	HasWindowsNames     bool          `json:"windows_names,omitempty"`
}

// Drive is the stored form of a drive.Config. It is absent if Mountpoint is empty.
type Drive struct {
	Mountpoint     string `json:"mountpoint"`
	CacheDirectory string `json:"cache_directory"`
	CacheSize      int64  `json:"cache_size"`
}

// NewDirectory returns the entry for a directory that is synced with config.
func NewDirectory(directory syncer.Directory, config syncer.Config) Directory {
	entry := Directory{Path: directory.Path, GivenPath: directory.GivenPath, Namespace: directory.Namespace}
	if options := extractOptions(config); options != extractOptions(syncer.Config{Options: engine.NewDefaultOptions()}) {
		entry.Options = options
	}
	return entry
}

func extractOptions(config syncer.Config) Options {
	return Options{
		config.MaxDeletionCount, config.SettleDelay, config.RemovalDelay, config.OpenFileTimeout,
		config.IsPolling, config.AllowsUnsafeRenames, config.HasWindowsNames,
	}
}

func (d Directory) toSyncerDirectory() syncer.Directory {
	directory := syncer.Directory{Path: d.Path, GivenPath: d.GivenPath, Binding: syncer.Binding{Namespace: d.Namespace}, MustExist: true}
	if given := d.Options; given != (Options{}) {
		options := engine.NewDefaultOptions()
		options.SettleDelay, options.RemovalDelay, options.OpenFileTimeout = given.SettleDelay, given.RemovalDelay, given.OpenFileTimeout
		options.MaxDeletionCount, options.AllowsUnsafeRenames = given.MaxDeletionCount, given.AllowsUnsafeRenames
		directory.Settings = &syncer.Settings{Options: options, HasWindowsNames: given.HasWindowsNames, IsPolling: given.IsPolling}
	}
	return directory
}

// FindDirectory returns the index of the entry that has one of paths as either of its own, or -1.
func (c *Config) FindDirectory(paths ...string) int {
	return slices.IndexFunc(c.Directories, func(entry Directory) bool {
		return slices.Contains(paths, entry.Path) || entry.GivenPath != "" && slices.Contains(paths, entry.GivenPath)
	})
}

// Validate refuses entries that cannot run together.
func (c *Config) Validate() error {
	if len(c.Directories) > syncer.MaxDirectoryCount {
		return fmt.Errorf("the service would have %d directories, and syncs at most %d; the drive has no such limit", len(c.Directories), syncer.MaxDirectoryCount)
	}
	if min(c.UploadLimit, c.DownloadLimit, c.Drive.CacheSize) < 0 {
		return errors.New("upload_limit, download_limit and cache_size must not be negative")
	}
	var paths []string
	for _, entry := range c.Directories {
		options := entry.Options
		if options != (Options{}) && (options.SettleDelay < saves.MinSettleDelay || min(options.RemovalDelay, options.OpenFileTimeout) < 0 || options.MaxDeletionCount < 0) {
			return fmt.Errorf("the options of %s have a negative value, or a settle delay below %v", entry.Path, saves.MinSettleDelay)
		}
		paths = append(paths, entry.Path)
	}
	if c.Drive != (Drive{}) {
		stateDirectory, err := drive.Config(c.Drive).GetStateDirectory()
		if err != nil {
			return err
		}
		paths = append(paths, c.Drive.Mountpoint, stateDirectory)
	}
	for index, path := range paths {
		// JSON would replace the bytes of another encoding.
		if !filepath.IsAbs(path) || !utf8.ValidString(path) {
			return fmt.Errorf("path is %q, expected an absolute path in UTF-8", path)
		}
		if path != filepath.Clean(path) {
			return fmt.Errorf("path is %q, expected %q", path, filepath.Clean(path))
		}
		for _, other := range paths[:index] {
			if syncer.ContainsPath(path, other) || syncer.ContainsPath(other, path) {
				return fmt.Errorf("%s overlaps %s, which the background service uses", path, other)
			}
		}
	}
	return nil
}

// ReadConfig returns an empty configuration if there is no file.
func (h Home) ReadConfig() (config Config, err error) {
	if err = atomicfile.ReadVersionedJSON(h.getPath(configName), configFormatVersion, &config); errors.Is(err, fs.ErrNotExist) {
		return Config{}, nil
	} else if err != nil {
		return Config{}, err
	}
	if err := config.Validate(); err != nil {
		return Config{}, fmt.Errorf("%s: %w", h.getPath(configName), err)
	}
	return config, nil
}

// UpdateConfig stores the result of update unless that fails or is invalid. Concurrent calls, also of other processes, run in turn.
func (h Home) UpdateConfig(ctx context.Context, update func(*Config) error) error {
	if err := h.create(); err != nil {
		return err
	}
	lock := flock.New(h.getPath(configLockName))
	if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil {
		return err
	}
	defer lock.Close()
	config, err := h.ReadConfig()
	if err == nil {
		err = update(&config)
	}
	if err == nil {
		err = config.Validate()
	}
	if config.FormatVersion = configFormatVersion; err != nil {
		return err
	}
	return atomicfile.WriteJSON(h.getPath(configName), config)
}
