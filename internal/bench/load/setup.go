package load

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/link"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

const (
	initialFilesPerCommit = 100
	// catchUpTimeout bounds the wait for a device to connect or to reach the end of its journal.
	catchUpTimeout = 30 * time.Second
)

func (g *Generator) newClient(token string, deviceIndex int, shared *link.Link) (*client.Client, error) {
	return client.New(g.newClientConfig(token, deviceIndex, shared))
}

func (g *Generator) newClientConfig(token string, deviceIndex int, shared *link.Link) client.Config {
	dial := newDialFunction(g.options.WorkerIndex, deviceIndex)
	if shared != nil {
		dial = shared.WrapDialFunction(dial)
	}
	return client.Config{
		Gateways: g.options.Gateways, Token: token, TLS: g.tlsConfig, Chunking: g.identity.Chunking,
		RetryTimeout: requestTimeout, DialContext: dial,
		OnCorruptBlock: func(err error) {
			g.recorder.recordViolation(g.options.Workload.Groups[0].Name, history.NewViolation(history.ExactRead, "a gateway sent wrong bytes: %v", err))
		},
	}
}

// SetUp creates the users, devices, namespaces and initial files, and connects every device.
func (g *Generator) SetUp(ctx context.Context) error {
	var err error
	if g.identity, err = g.administrator.GetIdentity(ctx); err != nil {
		return fmt.Errorf("contact the cluster: %w", err)
	}
	users, requestCount := g.assignUsers(), g.countSetupRequests()
	for _, phase := range []struct {
		name string
		run  func() error
	}{
		{"create users", func() error { return runWithParallelism(ctx, requestCount, users, g.createUser) }},
		{"create devices", func() error { return runWithParallelism(ctx, requestCount, g.devices, g.createDevice) }},
		{"create namespaces", func() error { return runWithParallelism(ctx, requestCount, g.namespaces, g.createNamespace) }},
		{"add members", func() error { return g.addMembers(ctx) }},
		{"create initial files", func() error { return runInParallel(ctx, g.listInitialCommits(), createInitialFiles) }},
		{"join remote namespaces", func() error { return runInParallel(ctx, g.namespaces, g.joinIfRemote) }},
		{"connect owners", func() error { return runInParallel(ctx, g.deviceSets, connectOwner) }},
		{"connect devices", func() error { return runInParallel(ctx, g.devices, connectDevice) }},
	} {
		start := time.Now()
		if err := phase.run(); err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
		slog.Debug("setup phase finished", "worker", g.options.WorkerIndex, "phase", phase.name, "duration", time.Since(start))
	}
	return nil
}

// assignUsers gives the devices two users for every three, round-robin. There
// are enough users that those of one namespace are distinct.
func (g *Generator) assignUsers() []string {
	userCount := (2*len(g.devices) + 2) / 3
	for _, space := range g.namespaces {
		userCount = max(userCount, len(space.members))
	}
	users, runID := make([]string, userCount), rand.Uint32()
	for index := range users {
		users[index] = fmt.Sprintf("bench-%08x-%d", runID, index)
	}
	for index, next := range g.devices {
		next.user = users[index%userCount]
	}
	for _, space := range g.namespaces {
		if space.hasRemoteWatchers() {
			space.members[0].user = g.options.Split.formatOwnerName(space)
			users = append(users, space.members[0].user)
		}
	}
	return users
}

func (g *Generator) createUser(ctx context.Context, name string) error {
	_, err := g.administrator.CreateUser(ctx, name)
	return err
}

func (g *Generator) createDevice(ctx context.Context, planned *device) error {
	created, err := g.administrator.CreateDevice(ctx, planned.user, fmt.Sprintf("device-%d", planned.index))
	if err != nil {
		return err
	}
	planned.id, planned.token = created.ID, created.Token
	planned.directClient, err = g.newClient(planned.token, planned.index, nil)
	planned.client = planned.directClient
	return err
}

func (n *namespace) formatName() string { return fmt.Sprintf("%s-%d", n.group.Name, n.Rank) }

func (g *Generator) createNamespace(ctx context.Context, space *namespace) error {
	if space.IsRemote {
		return nil
	}
	owner := space.members[0].client
	created, err := owner.CreateNamespace(ctx, space.formatName())
	space.id, space.historyID = created.ID, created.HistoryID
	if err != nil || g.options.PurgesPerSecond == 0 {
		return err
	}
	return owner.SetMember(ctx, space.id, g.identity.User, api.RoleOwner)
}

type initialCommit struct {
	author    *member
	fileCount int
	seed      uint64
}

func (g *Generator) listInitialCommits() []initialCommit {
	var commits []initialCommit
	random := rand.New(rand.NewPCG(^g.options.Workload.Seed, uint64(g.options.WorkerIndex)))
	for _, space := range g.namespaces {
		for remaining := space.group.InitialFilesPerNamespace; remaining > 0 && !space.IsRemote; remaining -= initialFilesPerCommit {
			commits = append(commits, initialCommit{space.members[0], min(remaining, initialFilesPerCommit), random.Uint64()})
		}
	}
	shuffleItems(commits)
	return commits
}

// shuffleItems spreads the requests of one device over time, so that it opens few connections.
func shuffleItems[T any](items []T) {
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
}

func createInitialFiles(ctx context.Context, commit initialCommit) error {
	steps := commit.author.planSave(rand.New(rand.NewPCG(commit.seed, 0)), commit.fileCount,
		func(*rand.Rand) workload.Operation { return workload.Create })
	return commit.author.commitSteps(ctx, steps, readClock())
}

// connectOwner fills the shared models through the owner's watch. The other devices start at their ends.
func connectOwner(ctx context.Context, set *deviceSet) error {
	if err := set.devices[0].connectWatch(ctx); err != nil {
		return err
	}
	for _, space := range set.namespaces {
		owner, end := space.members[0], api.Seq(len(space.history.Commits))
		if !owner.waitForCursor(ctx, end, readClock()+catchUpTimeout) {
			return fmt.Errorf("namespace %s: the owner did not receive seq %d within %v", space.id, end, catchUpTimeout)
		}
		for _, other := range space.members[1:] {
			other.cursor.Store(uint64(owner.getCursor()))
		}
	}
	return nil
}

// connectDevice opens the watch streams and a request connection, so that no TLS handshake is measured.
func connectDevice(ctx context.Context, connecting *device) error {
	space := connecting.members[0].namespace
	if connecting != space.members[0].device {
		if err := connecting.connectWatch(ctx); err != nil {
			return err
		}
	}
	_, err := connecting.client.GetNamespace(ctx, space.id)
	return err
}

// connectWatch moves d behind its link, and waits until its watch has started.
func (d *device) connectWatch(ctx context.Context) error {
	if d.link != nil {
		linked, err := d.generator.newClient(d.token, d.index, d.link)
		if err != nil {
			return err
		}
		d.directClient.Close()
		d.client = linked
	}
	select {
	case <-d.startWatch():
		return nil
	case <-time.After(catchUpTimeout):
		return fmt.Errorf("the watch stream of device %s did not start within %v", d.id, catchUpTimeout)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitForCursor returns false if m is still waiting for seq at the readClock value deadline.
func (m *member) waitForCursor(ctx context.Context, seq api.Seq, deadline time.Duration) bool {
	for m.getCursor() < seq && !m.hasWatchFailed.Load() {
		if readClock() > deadline || !sleepUntil(ctx, readClock()+time.Millisecond) {
			return false
		}
	}
	return true
}
