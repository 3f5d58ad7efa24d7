// Package syncer is the sync client. It runs one engine per directory on the
// real disk and clock, and feeds them all from one watch stream per 1,024 namespaces.
//
//	tree      the three trees            planner   the next action (pure)
//	scanner   disk to local tree         engine    journal to remote tree; executes actions
//	statedb   crash-safe state           transfer  hashing, uploads and downloads
//	staging   safe replacement           localfs   confined file access (memfs in tests)
//	watcher   change notifications       ignore    .tesseraignore and selective sync
//	names     rules about file names     ipc       requests to a running client
//	locks     other users' locks         masschange  changes that need confirmation
//	readbase  the base of a save (pure)  accesswatch  reads by other processes
package syncer

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
)

// MaxDirectoryCount bounds Config.Directories. Each has its own database, watcher and periodic scan.
const MaxDirectoryCount = 100

// Directory is a local directory and its namespace.
type Directory struct {
	// Path is a result of ResolvePath. The directory is created if it is absent.
	Path string
	// GivenPath, if set, is the absolute path by which the user named the directory, with its symlinks.
	GivenPath string
	Binding
	// Reopen is set, and Binding has only a namespace, if the directory's volume is missing; see FindMissingVolume.
	// It returns the directory once that has returned.
	Reopen func(ctx context.Context) (Directory, error)
	// CheckTarget, if set, runs at each connection until it has succeeded. Nothing is exchanged with the server before that.
	CheckTarget func(ctx context.Context, binding Binding) error
	// MustExist makes a directory without a binding of Namespace an error. The rest of Binding is then read from the directory.
	MustExist bool
	// Settings, if set, replaces that of Config.
	Settings *Settings
	// Frontend, if set, reports the changes of the directory.
	Frontend *Frontend
	// IdleTimeout, if set, requires a Frontend. The engine then opens when it is used, has unsent
	// changes or receives remote ones, and closes once it is synced and has been unused for this long.
	IdleTimeout time.Duration
}

func (d Directory) getStatePath(name string) string { return getStatePath(d.Path, name) }

// Settings are the parts of Config that may differ between directories.
type Settings struct {
	Options                    engine.Options
	HasWindowsNames, IsPolling bool
}

// Config configures Run and NewManager.
type Config struct {
	engine.Options
	// VerificationRate, if not 0, is the average number of bytes per second that all engines read to verify their files after a crash or reboot.
	VerificationRate int64
	Client           *client.Client
	Directories      []Directory
	Logger           *slog.Logger
	// LoadLogin, if set, returns the saved login, which a process that is disconnected compares with Login, that of Client.
	LoadLogin func() (Login, error)
	Login     Login
	// AdoptsAnyFirstLogin accepts a new saved login of any user or cluster, as a restart would, until an engine has listed a namespace.
	AdoptsAnyFirstLogin bool
	// IsOnce makes Run return as soon as nothing more can be synced.
	IsOnce bool
	// HasWindowsNames enforces the file name rules of Windows on any platform.
	HasWindowsNames bool
	// IsPolling replaces change notifications with periodic scans, for network volumes.
	IsPolling bool
}

// Run syncs the directories until ctx ends, or one of them cannot be claimed. With IsOnce it returns the final status of each.
func Run(ctx context.Context, config Config) ([]status.Report, error) {
	manager := NewManager(ctx, config)
	defer manager.Close()
	manager.isSingle = len(config.Directories) == 1
	manager.onStartError = func(error) {
		if !config.IsOnce {
			manager.cancel()
		}
	}
	var reports []status.Report
	var err error
	for _, handle := range manager.Add(config.Directories...) {
		<-handle.done
		reports, err = append(reports, handle.GetLastReport()), errors.Join(err, handle.err)
	}
	return reports, err
}
