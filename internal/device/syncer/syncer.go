// Package syncer is the sync client. It runs one engine per directory on the
// real disk and clock, and feeds them all from one watch stream.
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
	"log/slog"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/siblings"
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
}

func (d Directory) getStatePath(name string) string { return getStatePath(d.Path, name) }

// Config configures Run.
type Config struct {
	engine.Options
	Client      *client.Client
	Directories []Directory
	Logger      *slog.Logger
	// LoadLogin, if set, returns the saved login, which a process that is disconnected compares with Login, that of Client.
	LoadLogin func() (Login, error)
	Login     Login
	// IsOnce makes Run return as soon as nothing more can be synced.
	IsOnce bool
	// HasWindowsNames enforces the file name rules of Windows on any platform.
	HasWindowsNames bool
	// IsPolling replaces change notifications with periodic scans, for network volumes.
	IsPolling bool
}

// Run syncs the directories until ctx ends. With IsOnce it returns the final status of each.
func Run(ctx context.Context, config Config) ([]status.Report, error) {
	shared := &process{config: config, stream: newStream(config.Client, config.Logger)}
	shared.logins = &loginFollower{client: config.Client, stream: shared.stream, logger: config.Logger, loadLogin: config.LoadLogin, fingerprint: config.Login.Fingerprint}
	if len(config.Directories) > 1 {
		var namespaces []api.NamespaceID
		for _, directory := range config.Directories {
			namespaces = append(namespaces, directory.Namespace)
		}
		shared.siblings = siblings.NewRegistry(namespaces)
	}
	group, ctx := errgroup.WithContext(ctx)
	reports := make([]status.Report, len(config.Directories))
	for index, directory := range config.Directories {
		group.Go(func() error {
			directory, err := awaitVolume(ctx, config.Logger, directory)
			if err != nil || directory.Reopen != nil {
				return err
			}
			current := newSupervisor(shared, directory)
			err = current.runSessions(ctx)
			for err == nil && current.relocation != nil {
				current = newSupervisor(shared, *current.relocation)
				current.hasStarted = true
				err = current.runSessions(ctx)
			}
			reports[index] = current.getLastReport()
			return err
		})
	}
	if !config.IsOnce {
		group.Go(func() error { shared.stream.deliverEntries(ctx); return nil })
	}
	if !config.IsOnce && config.LoadLogin != nil {
		group.Go(func() error { shared.logins.run(ctx); return nil })
	}
	return reports, group.Wait()
}

// process is what the directories of one Run share.
type process struct {
	config   Config
	stream   *stream
	logins   *loginFollower
	siblings *siblings.Registry
	losses   lossPoller
	// rootPaths has the paths of the directories as keys.
	rootPaths sync.Map
}
