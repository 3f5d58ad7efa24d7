package mountsim

import (
	"context"
	"log/slog"
	"maps"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
	"github.com/tessera-drive/tessera/internal/device/syncer/memfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func (c *connection) FindMissingBlocks(ctx context.Context, _ api.NamespaceID, refs block.List) ([]block.Hash, error) {
	return callServer(c, "", func(h *history) ([]block.Hash, error) { return h.FindMissingBlocks(ctx, c.scope, refs) })
}

func (c *connection) UploadBlocks(_ context.Context, _ api.NamespaceID, blocks []block.Block) ([]string, error) {
	return callServer(c, "", func(*history) (tokens []string, err error) {
		for index := 0; index < len(blocks) && err == nil; index++ {
			tokens, err = append(tokens, uploadToken), c.storeBlock(blocks[index])
		}
		return tokens, err
	})
}

// syncClient is the engine of "tessera sync" on a disk in memory. It acts only in runStep, and has no faults of its own.
type syncClient struct {
	world  *world
	disk   memfs.FS
	engine *engine.Engine
	now    time.Time
	jobs   []func()
}

func (w *world) startSyncClient() *syncClient {
	c := &syncClient{world: w, now: time.Now()}
	getTime, inbox, logger := func() time.Time { return c.now }, engine.NewInbox(), slog.New(slog.NewTextHandler(&w.trace, nil)).With("device", "sync")
	c.disk = memfs.FS{Volume: memfs.NewVolume(getTime)}
	c.disk.OnChange = func(entryPath string, isRecursive bool) {
		if !strings.HasPrefix(entryPath, names.StateDirectory) {
			inbox.RequestScan(entryPath, isRecursive)
		}
	}
	database, err := statedb.Open(vfs.NewMem(), "", logger)
	require.NoError(w.t, err)
	w.t.Cleanup(func() { require.NoError(w.t, database.Close()) })
	c.engine, err = engine.New(engine.Config{
		Options: engine.NewDefaultOptions(), Namespace: namespaceID, Database: database, Logger: logger, Now: getTime,
		Server:     &connection{server: w.server, scope: shard.Scope{Namespace: namespaceID, User: ownerScope.User, Device: "sync"}},
		Filesystem: memfs.FS{Volume: c.disk.Volume},
		StartJob:   func(job func()) { c.jobs = append(c.jobs, job) },
	}, inbox)
	require.NoError(w.t, err)
	return c
}

func (c *syncClient) runStep() {
	if cursor, isValid := c.engine.GetCursor(); isValid {
		page, err := c.world.observer.ReadJournal(c.world.t.Context(), cursor, 0)
		require.NoError(c.world.t, err)
		c.engine.DeliverEntries(page.Entries)
	}
	c.now = c.now.Add(time.Second)
	_, err := c.engine.RunStep(c.world.t.Context())
	require.NoError(c.world.t, err)
	for ; len(c.jobs) > 0; c.jobs = c.jobs[1:] {
		c.jobs[0]()
	}
}

// addToken reports false if filePath cannot be a file.
func (c *syncClient) addToken(filePath, token string) bool {
	content, _ := c.disk.ReadFile(filePath) // It may be new.
	return c.disk.WriteFile(filePath, append([]byte(token), content...)) == nil
}

func (c *syncClient) readTree(directoryPath string) tree {
	result := tree{}
	entries, _ := c.disk.ReadDirectory(directoryPath) // A file has none.
	for _, entry := range entries {
		entryPath := localfs.JoinPath(directoryPath, entry.Name)
		if content, err := c.disk.ReadFile(entryPath); err == nil {
			result[entryPath] = string(content)
		} else if entryPath != names.StateDirectory {
			result[entryPath] = directoryMarker
			maps.Copy(result, c.readTree(entryPath))
		}
	}
	return result
}

// converge ends all faults and runs the client until it has the server's tree.
func (c *syncClient) converge() {
	for isEqual := false; !isEqual; isEqual = maps.Equal(c.readTree("."), c.world.converge()) {
		c.world.waitUntil("the sync client has the server's tree", func() bool {
			c.runStep()
			return maps.Equal(c.readTree("."), c.world.readServerTree())
		})
	}
}
