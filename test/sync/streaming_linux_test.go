package sync

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

const renderSize = 9 * productionBlockSize

func TestStreaming(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2, Settings: map[string]string{"block.size": "4MiB", "purge.enabled": "true"}})
	for name, run := range streamingScenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ana, ben := createDevices(t, cluster)
			run(t, ana, ben)
		})
	}
}

// startReceiver returns once the sync of d has a subscription.
func (d *device) startReceiver() {
	d.startSync()
	d.waitForState(status.Synced)
	_, err := d.WriteFile(d.t.Context(), d.namespace, "ready", 0, nil)
	require.NoError(d.t, err)
	d.waitForFile("ready")
}

func (d *device) listPrefetches() []string {
	paths, err := filepath.Glob(filepath.Join(d.root, names.StateDirectory, "prefetch", "*"))
	require.NoError(d.t, err)
	return paths
}

// findPrefetch returns the path of a prefetch that has a whole block of data, and that block's offset, or "".
func (d *device) findPrefetch(data []byte) (path string, offset int) {
	for _, path := range d.listPrefetches() {
		actual, _ := os.ReadFile(path) // It may just have been deleted.
		for offset := 0; offset+productionBlockSize <= min(len(actual), len(data)); offset += productionBlockSize {
			if bytes.Equal(actual[offset:][:productionBlockSize], data[offset:][:productionBlockSize]) {
				return path, offset
			}
		}
	}
	return "", 0
}

func (d *device) waitForNoPrefetch() {
	testcluster.WaitUntil(d.t, "the prefetches are deleted", func() bool { return len(d.listPrefetches()) == 0 })
}

// render is a file that the test keeps open for writing.
type render struct {
	*os.File
	data []byte
	// prefetchPath has the block at prefetchedOffset.
	prefetchPath     string
	prefetchedOffset int
}

// startRender appends to a new file of ana until ben has prefetched a block of it. An overloaded gateway may drop announcements.
func startRender(t *testing.T, ana, ben *device, name string) *render {
	ben.startReceiver()
	ana.startSync()
	file, err := os.Create(filepath.Join(ana.root, name))
	require.NoError(t, err)
	t.Cleanup(func() { file.Close() })
	started, content := &render{File: file}, testcluster.NewContentReader(int(ana.namespace))
	testcluster.WaitUntil(t, "a block is prefetched", func() bool {
		part := make([]byte, max(renderSize-len(started.data), 128<<10))
		_, _ = content.Read(part)
		_, err := file.Write(part)
		require.NoError(t, err)
		started.data = append(started.data, part...)
		started.prefetchPath, started.prefetchedOffset = ben.findPrefetch(started.data)
		return started.prefetchPath != ""
	})
	require.NoFileExists(t, filepath.Join(ben.root, name))
	require.EqualValues(t, 1, ana.getSeq())
	return started
}

// announcementLog records what one watch receives.
type announcementLog struct {
	mutex sync.Mutex
	paths []string
}

func watchAnnouncements(t *testing.T, sdk *client.Client, namespace api.NamespaceID) *announcementLog {
	log, connected := new(announcementLog), make(chan struct{})
	reportConnected := sync.OnceFunc(func() { close(connected) })
	ctx, cancel := context.WithCancel(t.Context())
	var watcher sync.WaitGroup
	t.Cleanup(func() { cancel(); watcher.Wait() })
	watcher.Go(func() {
		defer reportConnected()
		_ = sdk.Watch(ctx, []api.Cursor{{Namespace: namespace}}, client.WatchHandler{ // A refusal leaves the log empty.
			WillDownload: true,
			OnConnectionChange: func(err error) {
				if err == nil {
					reportConnected()
				}
			},
			OnAnnouncement: func(_ api.NamespaceID, announcement api.Announcement) {
				log.mutex.Lock()
				defer log.mutex.Unlock()
				log.paths = append(log.paths, announcement.Path)
				for _, announced := range announcement.Blocks {
					assert.Empty(t, announced.Token)
				}
			},
		})
	})
	<-connected
	return log
}

func (l *announcementLog) hasPath(path string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Contains(l.paths, path)
}

// uploadForAnnouncement stores data as one block, and returns its announcement for path.
func (d *device) uploadForAnnouncement(path string, data []byte) api.Announcement {
	uploaded := block.New(data)
	tokens, err := d.UploadBlocks(d.t.Context(), d.namespace, []block.Block{uploaded})
	require.NoError(d.t, err)
	return api.Announcement{UploadID: path, Path: path, Blocks: []api.AnnouncedBlock{{BlockClaim: api.BlockClaim{Ref: uploaded.Ref, Token: tokens[0]}}}}
}

func fetchAnnounced(t *testing.T, sdk *client.Client, namespace api.NamespaceID, announcement api.Announcement) error {
	return sdk.FetchBlocks(t.Context(), namespace, block.List{announcement.Blocks[0].Ref}, func(int, []byte) error { return nil })
}

var streamingScenarios = map[string]scenario{
	"a flipped bit in a prefetch and a rewritten header do not reach the renamed file": func(t *testing.T, ana, ben *device) {
		current := startRender(t, ana, ben, "cut.mov.part")
		prefetch, err := os.OpenFile(current.prefetchPath, os.O_WRONLY, 0)
		require.NoError(t, err)
		offset := current.prefetchedOffset + 1000
		_, err = prefetch.WriteAt([]byte{current.data[offset] ^ 1}, int64(offset))
		require.NoError(t, errors.Join(err, prefetch.Close()))
		_, err = current.WriteAt(current.data[:copy(current.data, "final header")], 0)
		require.NoError(t, errors.Join(err, os.Rename(current.Name(), filepath.Join(ana.root, "cut.mov")), current.Close()))
		requireConvergence(ana, ben)
		require.True(t, ben.hasLocalContent("cut.mov", current.data))
		require.EqualValues(t, 2, ana.getSeq())
		require.Empty(t, ben.listPrefetches())
		require.Empty(t, ana.listPrefetches())
	},
	"a render that is replaced by other bytes before its close arrives as closed": func(t *testing.T, ana, ben *device) {
		current := startRender(t, ana, ben, "cut.mov")
		data := testcluster.GenerateContent(1, len(current.data))
		_, err := current.WriteAt(data, 0)
		require.NoError(t, errors.Join(err, current.Close()))
		requireConvergence(ana, ben)
		require.True(t, ben.hasLocalContent("cut.mov", data))
		require.Equal(t, 1, ana.countRevisions("cut.mov"))
		ben.stopSync()
		require.Empty(t, ben.listPrefetches())
	},
	"a cancelled render leaves nothing": func(t *testing.T, ana, ben *device) {
		current := startRender(t, ana, ben, "cut.mov")
		require.NoError(t, errors.Join(os.Remove(current.Name()), current.Close()))
		requireConvergence(ana, ben)
		ben.killSync()
		ben.startSync()
		ben.waitForNoPrefetch()
		require.EqualValues(t, 1, ana.getSeq())
	},
	"a killed sender shows nothing, and finishes after its restart": func(t *testing.T, ana, ben *device) {
		current := startRender(t, ana, ben, "cut.mov")
		ana.killSync()
		require.NoError(t, current.Close())
		ben.waitForState(status.Synced)
		require.NoFileExists(t, filepath.Join(ben.root, "cut.mov"))
		ana.startSync()
		requireConvergence(ana, ben)
		require.True(t, ben.hasLocalContent("cut.mov", current.data))
	},
	"a purge deletes prefetches, and ends the access to announced blocks": func(t *testing.T, ana, ben *device) {
		current := startRender(t, ana, ben, "cut.mov")
		ana.killSync()
		data := current.data[current.prefetchedOffset:][:productionBlockSize]
		announcement := ana.uploadForAnnouncement("other.mov", data)
		require.NoError(t, ana.AnnounceBlocks(t.Context(), ana.namespace, announcement))
		require.NoError(t, fetchAnnounced(t, ben.Client, ben.namespace, announcement))
		_, err := ana.WriteFile(t.Context(), ana.namespace, "secret", 0, data)
		require.NoError(t, err)
		require.NoError(t, ana.SetMember(t.Context(), ana.namespace, "admin", api.RoleOwner))
		_, err = ana.cluster.Admin.Purge(t.Context(), ana.namespace, "secret")
		require.NoError(t, err)
		require.Equal(t, api.CodeNotFound, api.GetCode(fetchAnnounced(t, ben.Client, ben.namespace, announcement)))
		ben.waitForNoPrefetch()
	},
	"put and import announce the blocks of a large file": func(t *testing.T, ana, ben *device) {
		log, link, attemptCount := watchAnnouncements(t, ben.Client, ben.namespace), ana.startSlowLink(8_000_000), 0
		for _, command := range []string{"put", "import"} {
			testcluster.WaitUntil(t, command+" has announced a block", func() bool {
				attemptCount++
				name, source := strconv.Itoa(attemptCount), t.TempDir()
				data := testcluster.GenerateContent(int(ana.namespace)+attemptCount, 5*productionBlockSize)
				require.NoError(t, os.WriteFile(filepath.Join(source, "clip"), data, 0o644))
				if remote := ana.namespace.String() + ":" + name; command == "put" {
					ana.runOver(link, "put", filepath.Join(source, "clip"), remote+"/clip")
				} else {
					ana.runOver(link, "import", source, remote)
				}
				ben.requireRemoteContent(name+"/clip", data)
				return log.hasPath(name + "/clip")
			})
		}
	},
	"an announcement reaches the members on each gateway, and nobody else": func(t *testing.T, ana, ben *device) {
		cluster, namespace := ana.cluster, ana.namespace
		suffix := namespace.String()
		nonMember, removed, revoked := cluster.CreateDevice("outsider"+suffix, "laptop"), cluster.CreateDevice("removed"+suffix, "laptop"), cluster.CreateDevice("ben", "stolen")
		require.NoError(t, ana.SetMember(t.Context(), namespace, "removed"+suffix, api.RoleViewer))
		var members, others []*announcementLog
		for _, gateway := range cluster.Gateways {
			members = append(members, watchAnnouncements(t, cluster.Connect(ben.Token, gateway), namespace))
			for _, other := range []testcluster.Device{nonMember, removed, revoked} {
				others = append(others, watchAnnouncements(t, cluster.Connect(other.Token, gateway), namespace))
			}
		}
		announcement := ana.uploadForAnnouncement("cut.mov", testcluster.GenerateContent(int(namespace), 1000))
		require.Equal(t, api.CodeForbidden, api.GetCode(ben.AnnounceBlocks(t.Context(), namespace, announcement)), "the token is that of another user")
		require.Equal(t, api.CodeForbidden, api.GetCode(removed.AnnounceBlocks(t.Context(), namespace, api.Announcement{UploadID: "id", Path: "a"})), "a viewer")
		require.Equal(t, api.CodeNotFound, api.GetCode(fetchAnnounced(t, ben.Client, namespace, announcement)))

		require.NoError(t, cluster.Admin.RevokeDevice(t.Context(), "ben", revoked.ID))
		for _, gateway := range cluster.Gateways {
			sdk := cluster.Connect(revoked.Token, gateway)
			testcluster.WaitUntil(t, "the gateway refuses the revoked device", func() bool {
				_, err := sdk.GetIdentity(t.Context())
				return api.GetCode(err) == api.CodeUnauthenticated
			})
		}
		require.NoError(t, ana.RemoveMember(t.Context(), namespace, "removed"+suffix))
		testcluster.WaitUntil(t, "each member has the announcement", func() bool {
			require.NoError(t, ana.AnnounceBlocks(t.Context(), namespace, announcement))
			return members[0].hasPath("cut.mov") && members[1].hasPath("cut.mov")
		})
		require.NoError(t, fetchAnnounced(t, ben.Client, namespace, announcement))
		for _, other := range []testcluster.Device{nonMember, removed, revoked} {
			require.Error(t, fetchAnnounced(t, other.Client, namespace, announcement))
		}
		for _, log := range others {
			require.False(t, log.hasPath("cut.mov"))
		}
	},
}
