package service

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/bandwidth"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/service/notifier"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
)

const (
	// reloadInterval finds a first login, and a change by a command that was killed before its request.
	reloadInterval = 2 * time.Second
	// startLockTimeout outlasts a command that tests whether the service runs.
	startLockTimeout = time.Second
	loginTimeout     = 20 * time.Second
	// verificationRate leaves most of a laptop's disk, and of one core, to applications after a reboot.
	verificationRate = 32 << 20
)

// Dependencies are supplied by the command.
type Dependencies struct {
	Logger    *slog.Logger
	LoadLogin func() (syncer.Login, error)
	NewClient func(syncer.Login, *bandwidth.Limits) (*client.Client, error)
}

type service struct {
	Dependencies
	home       Home
	ctx        context.Context
	stop       context.CancelFunc
	limits     bandwidth.Limits
	goroutines sync.WaitGroup

	mutex sync.Mutex
	// config is the last valid configuration. It is applied if there is a manager, which needs a login.
	config  Config
	manager *syncer.Manager
	handles map[Directory]*syncer.Handle
	drive   *driveRunner
	err     error
}

// Run runs the service until ctx ends or Home.Stop is called. It fails only if it cannot be the one service of home.
func Run(ctx context.Context, home Home, dependencies Dependencies) error {
	if err := home.create(); err != nil {
		return err
	}
	lock := flock.New(home.getPath(processLockName))
	defer lock.Close()
	lockContext, cancel := context.WithTimeout(ctx, startLockTimeout)
	defer cancel()
	if _, err := lock.TryLockContext(lockContext, lockRetryInterval); errors.Is(err, context.DeadlineExceeded) {
		return errors.New("the background service of this user is already running")
	} else if err != nil {
		return err
	}
	s := &service{Dependencies: dependencies, home: home, handles: map[Directory]*syncer.Handle{}}
	s.ctx, s.stop = context.WithCancel(ctx)
	s.reload()
	s.goroutines.Go(func() {
		for wait.Sleep(s.ctx, reloadInterval) == nil {
			s.reload()
		}
	})
	if err := ipc.Serve(s.ctx, string(home), s.handleRequest); err != nil { // Sync continues, and the configuration is still polled.
		s.Logger.Warn("commands cannot reach the background service", "error", err)
	}
	<-s.ctx.Done()
	s.goroutines.Wait()
	if s.drive.stop(); s.manager != nil { // The drive needs its engines until it is unmounted.
		s.manager.Close()
		s.manager.GetClient().Close()
	}
	return nil
}

func (s *service) reload() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	config, err := s.home.ReadConfig()
	if err != nil { // A damaged file stops nothing.
		config = s.config
	}
	if config.UploadLimit != s.config.UploadLimit || config.DownloadLimit != s.config.DownloadLimit {
		s.limits.SetRates(config.UploadLimit, config.DownloadLimit)
	}
	if s.config = config; s.manager == nil {
		err = errors.Join(err, s.startManagerLocked())
	}
	if err != nil && (s.err == nil || s.err.Error() != err.Error()) {
		s.Logger.Warn("the background service needs attention", "error", err)
	}
	if s.err = err; s.manager != nil {
		s.applyConfigLocked()
	}
}

func (s *service) startManagerLocked() error {
	login, err := s.LoadLogin()
	if err != nil {
		return err
	}
	sdk, err := s.NewClient(login, &s.limits)
	if err != nil {
		return err
	}
	manager := syncer.NewManager(context.WithoutCancel(s.ctx), syncer.Config{
		Options: engine.NewDefaultOptions(), VerificationRate: verificationRate, Client: sdk, Logger: s.Logger,
		Login: login, LoadLogin: s.LoadLogin, AdoptsAnyFirstLogin: true,
	})
	s.manager = manager
	s.goroutines.Go(func() {
		notifier.Run(s.ctx, notifier.Config{
			Server: sdk, Logger: s.Logger, StatePath: s.home.getPath(notifiedName), Show: notifier.ShowOnDesktop,
			ListReports: func() (reports []status.Report) {
				for _, handle := range manager.ListHandles() {
					reports = append(reports, handle.GetLastReport())
				}
				return reports
			},
		})
	})
	return nil
}

func (s *service) applyConfigLocked() {
	for entry, handle := range s.handles {
		if !slices.Contains(s.config.Directories, entry) {
			handle.Remove()
			delete(s.handles, entry)
		}
	}
	if s.drive != nil && s.drive.entry != s.config.Drive {
		s.drive.stop()
		s.drive = nil
	}
	var entries []Directory
	var directories []syncer.Directory
	for _, entry := range s.config.Directories {
		if s.handles[entry] == nil {
			entries, directories = append(entries, entry), append(directories, entry.toSyncerDirectory())
		}
	}
	for index, handle := range s.manager.Add(directories...) {
		s.handles[entries[index]] = handle
	}
	if s.drive == nil && s.config.Drive != (Drive{}) {
		s.drive = startDrive(s.ctx, s.Logger, s.manager, s.config.Drive)
	}
}

// removeUnstartedHandles makes the next reload retry at once the directories that have failed to start, because a command may have bound them again.
func (s *service) removeUnstartedHandles() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for entry, handle := range s.handles {
		if handle.GetLastReport().State == status.Paused && !ipc.IsListening(entry.Path) {
			handle.Remove()
			delete(s.handles, entry)
		}
	}
}

func (s *service) handleRequest(request ipc.Request) Overview {
	switch request {
	case Reload:
		s.removeUnstartedHandles()
		s.reload()
	case UpdateLogin:
		s.reload()
	case stopRequest:
		s.stop()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	overview, err := Overview{IsRunning: true}, s.err
	if s.manager == nil {
		overview.Error = err.Error()
		return overview
	}
	if request == UpdateLogin {
		ctx, cancel := context.WithTimeout(s.ctx, loginTimeout)
		defer cancel()
		token, loginError := s.manager.UpdateLogin(ctx)
		overview.TokenDigest, err = DigestToken(token), cmp.Or(err, loginError)
	}
	if err != nil {
		overview.Error = err.Error()
	}
	for _, entry := range s.config.Directories {
		overview.Reports = append(overview.Reports, s.handles[entry].GetLastReport())
	}
	if s.drive != nil {
		overview.Reports = append(overview.Reports, s.drive.getReport())
	}
	return overview
}
