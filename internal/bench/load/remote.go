package load

import (
	"context"
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	// joinTimeout bounds the wait for the worker that creates a remote namespace.
	joinTimeout      = 5 * time.Minute
	joinPollInterval = 200 * time.Millisecond
)

// Split configures remote watchers: devices whose namespace's writers run on another worker. That
// worker checks the stored journal against the commits, and this one its deliveries against the stored journal.
//
// It lets a namespace receive more entries than one load machine can. It is off by default because
// it needs synchronized clocks and overstates delays by a commit's duration; see journal/scaling.md.
type Split struct {
	// RunID is equal on all workers of a run, and differs between runs on one cluster.
	RunID int64
	// MaxClockOffset bounds the difference between the clocks of any worker and any metadata node.
	MaxClockOffset time.Duration
}

func (s *Split) formatOwnerName(space *namespace) string {
	return fmt.Sprintf("bench-%x-%d-%d", s.RunID, space.GroupIndex, space.Rank)
}

// getEarliestAcknowledgement returns a readClock value that precedes the acknowledgement
// of received, because a leader assigns an entry's time before it replicates the entry.
func (s *Split) getEarliestAcknowledgement(received *entry) time.Duration {
	return min(received.decoded.Time.Sub(clockOrigin)-s.MaxClockOffset, received.firstDeliveryAt)
}

// joinIfRemote waits until another worker has created a remote namespace, and adds this worker's devices to it.
func (g *Generator) joinIfRemote(ctx context.Context, space *namespace) error {
	if !space.IsRemote {
		return nil
	}
	ownerDevice, err := retryUntilCreated(ctx, func() (api.Device, error) {
		return g.administrator.CreateDevice(ctx, g.options.Split.formatOwnerName(space), fmt.Sprintf("worker-%d", g.options.WorkerIndex))
	})
	if err != nil {
		return err
	}
	owner, err := g.newClient(ownerDevice.Token, 0, nil)
	if err != nil {
		return err
	}
	defer owner.Close()
	created, err := retryUntilCreated(ctx, func() (api.Namespace, error) { return owner.ResolveNamespace(ctx, space.formatName()) })
	if err != nil {
		return err
	}
	space.id, space.historyID = created.ID, created.HistoryID
	return runInParallel(ctx, space.members, func(ctx context.Context, added *member) error {
		return owner.SetMember(ctx, space.id, added.user, api.RoleEditor)
	})
}

func retryUntilCreated[T any](ctx context.Context, request func() (T, error)) (T, error) {
	for deadline := readClock() + joinTimeout; ; {
		result, err := request()
		if err == nil || readClock() > deadline || !sleepUntil(ctx, readClock()+joinPollInterval) {
			return result, err
		}
	}
}

func (n *namespace) hasRemoteWatchers() bool {
	return !n.IsRemote && n.DeviceCount < n.group.CountNamespaceDevices()
}

// waitForRemoteWriters announces that this worker's saves have ended, and waits for the same from the
// writers of its remote namespaces. Workers share only the cluster, so an announcement is a new user.
func (g *Generator) waitForRemoteWriters(ctx context.Context) error {
	const suffix = "-done"
	if err := runInParallel(ctx, g.namespaces, func(ctx context.Context, space *namespace) error {
		if !space.hasRemoteWatchers() {
			return nil
		}
		return g.createUser(ctx, g.options.Split.formatOwnerName(space)+suffix)
	}); err != nil {
		return fmt.Errorf("announce the end of the saves: %w", err)
	}
	return runInParallel(ctx, g.namespaces, func(ctx context.Context, space *namespace) error {
		if !space.IsRemote {
			return nil
		}
		if _, err := retryUntilCreated(ctx, func() (api.Device, error) {
			return g.administrator.CreateDevice(ctx, g.options.Split.formatOwnerName(space)+suffix, fmt.Sprintf("worker-%d", g.options.WorkerIndex))
		}); err != nil {
			return fmt.Errorf("wait for the writers of namespace %s: %w", space.id, err)
		}
		return nil
	})
}

// waitForLastEntry returns when no entry has arrived for idleTime, because a commit with an unknown outcome may still be in flight.
func (n *namespace) waitForLastEntry(ctx context.Context, idleTime time.Duration) {
	for entryCount := -1; entryCount != len(*n.journal.Load()); {
		entryCount = len(*n.journal.Load())
		if wait.Sleep(ctx, idleTime) != nil {
			return
		}
	}
}
