package independent

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
)

const (
	mediaNamespaceName = "media"
	// renderChunkCount exceeds the 16 MiB from which sync streams a file that is still open.
	renderChunkCount = 24 << 20 / chunkSize
	renderInterval   = 5 * time.Second
)

// mediaWorkload writes large files slowly on the clients, and reads them on the other clients and through the SDK.
type mediaWorkload struct {
	*directoryWorkload
	id, prefix string
}

func (d *directoryWorkload) createMediaNamespace(t *testing.T) *mediaWorkload {
	m := &mediaWorkload{directoryWorkload: d}
	m.id, m.prefix = d.owner.createNamespace(t, mediaNamespaceName)
	d.owner.saveFile(t, m.prefix+"/files/.tesseraignore", string(renderIgnored)+"-*\n", "If-None-Match", "*")
	return m
}

func (m *mediaWorkload) buildTasks(t *testing.T) (tasks []func(context.Context)) {
	probes := []func(context.Context, *testing.T, *rand.Rand){m.runRenders, m.observeAnnouncements, m.runDownloads}
	for _, member := range m.clients {
		probes = append(probes, func(ctx context.Context, _ *testing.T, random *rand.Rand) { m.runRangeReads(ctx, member, random) })
	}
	for index, runProbe := range probes {
		random := rand.New(rand.NewPCG(*seed, 1<<38+uint64(index)))
		tasks = append(tasks, func(ctx context.Context) { t.Run("media", func(t *testing.T) { runProbe(ctx, t, random) }) })
	}
	return tasks
}

// decodeSeeds returns the seed of each chunk of data, or 0 for a chunk that differs from the bytes of its seed.
func decodeSeeds(data []byte) (seeds []uint64) {
	for chunk := range slices.Chunk(data, chunkSize) {
		var decoded uint64
		if len(chunk) == chunkSize {
			decoded = binary.BigEndian.Uint64(chunk[len(markerPrefix):])
		}
		if !bytes.Equal(chunk, content{[]uint64{decoded}, chunkSize}.generateBytes()) {
			decoded = 0
		}
		seeds = append(seeds, decoded)
	}
	return seeds
}

func (m *mediaWorkload) runRenders(ctx context.Context, t *testing.T, random *rand.Rand) {
	kinds := []renderKind{renderCompleted, renderCompleted, renderIgnored, renderCompleted, renderCanceled}
	for index := 0; ctx.Err() == nil; index++ {
		sender, kind := m.clients[index%len(m.clients)], kinds[index%len(kinds)]
		current := &render{Device: sender.id, Path: fmt.Sprintf("%s-%d.mov", kind, index), Kind: kind, DraftHeaderSeed: random.Uint64()}
		for range renderChunkCount {
			current.Seeds = append(current.Seeds, random.Uint64())
		}
		m.updateRecord(func(r *record) { r.Media.Renders = append(r.Media.Renders, current) })
		generation := sender.generation.Load()
		if err := m.writeRender(filepath.Join(sender.mediaRoot, current.Path), current); err != nil {
			require.True(t, sender.wasUnmountedSince(generation), "render %s failed: %v", current.Path, err)
			m.updateRecord(func(*record) { current.Kind = renderInterrupted })
		}
		select {
		case <-ctx.Done():
		case <-time.After(renderInterval):
		}
	}
}

// writeRender appends 1 MiB at a time, and rewrites the first chunk before the close, as an encoder does.
func (m *mediaWorkload) writeRender(path string, current *render) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for seeds := range slices.Chunk(current.listDraftSeeds(), 16) {
		if _, err := file.Write(content{seeds, len(seeds) * chunkSize}.generateBytes()); err != nil {
			return err
		}
		time.Sleep(retryInterval)
	}
	time.Sleep(10 * retryInterval)
	if current.Kind == renderCanceled {
		return os.Remove(path)
	}
	_, err = file.WriteAt(content{current.Seeds[:1], chunkSize}.generateBytes(), 0)
	err = errors.Join(err, file.Sync())
	m.updateRecord(func(*record) { current.CloseTime = m.getTime() })
	return err
}

// chooseRender returns a copy of a render, mostly of a recent one, or the zero value if none has started.
func (m *mediaWorkload) chooseRender(random *rand.Rand) (chosen render) {
	m.updateRecord(func(r *record) {
		if count := len(r.Media.Renders); count > 0 {
			chosen = *r.Media.Renders[count-1-chooseSkewed(random, count)]
		}
	})
	return chosen
}

func (m *mediaWorkload) recordRead(read mediaRead, err error) {
	if read.End = m.getTime(); err != nil {
		read.Error = err.Error()
	}
	m.updateRecord(func(r *record) { r.Media.Reads = append(r.Media.Reads, read) })
}

func (m *mediaWorkload) runRangeReads(ctx context.Context, member *directoryClient, random *rand.Rand) {
	for ; ctx.Err() == nil; time.Sleep(2 * retryInterval) {
		if chosen := m.chooseRender(random); chosen.Path != "" && chosen.Device != member.id {
			firstChunk := chooseSkewed(random, renderChunkCount)
			m.readRange(member, chosen.Path, firstChunk, min(1+random.IntN(8), renderChunkCount-firstChunk))
		}
	}
}

// readRange records nothing, and returns false, if member does not show path.
func (m *mediaWorkload) readRange(member *directoryClient, path string, firstChunk, chunkCount int) (exists bool) {
	read := mediaRead{interval: interval{Start: m.getTime()}, Device: member.id, Interface: member.getInterface(), Path: path, FirstChunk: firstChunk, ChunkCount: chunkCount}
	file, err := os.Open(filepath.Join(member.mediaRoot, path))
	if errors.Is(err, fs.ErrNotExist) {
		return false
	}
	if err == nil {
		defer file.Close()
		var data []byte
		data, err = io.ReadAll(io.NewSectionReader(file, int64(firstChunk)*chunkSize, int64(chunkCount)*chunkSize))
		read.Seeds = decodeSeeds(data)
	}
	m.recordRead(read, err)
	return true
}

// observeAnnouncements fetches each announced block at once, with a member's token and with that of another user.
func (m *mediaWorkload) observeAnnouncements(ctx context.Context, t *testing.T, _ *rand.Rand) {
	member, outsider := m.cluster.newSDK(t, m.owner.token, m.cluster.Gateways), m.cluster.newSDK(t, m.cluster.createUser(t).token, m.cluster.Gateways)
	var fetches sync.WaitGroup
	defer fetches.Wait()
	err := member.Watch(ctx, []api.Cursor{{Namespace: parseNamespaceID(m.id)}}, client.WatchHandler{
		WillDownload: true,
		OnEntries:    func(api.WatchEvent) error { return nil },
		OnAnnouncement: func(namespace api.NamespaceID, announcement api.Announcement) {
			for _, announced := range announcement.Blocks {
				observed := announcedBlock{Time: m.getTime(), Path: announcement.Path, Offset: announced.Offset}
				fetches.Go(func() {
					// A fetch may fail, because GC removes uncommitted blocks without a grace period.
					_ = member.FetchBlocks(ctx, namespace, block.List{announced.Ref}, func(_ int, data []byte) error {
						observed.Seeds = decodeSeeds(data)
						return nil
					})
					m.updateRecord(func(r *record) { r.Media.AnnouncedBlocks = append(r.Media.AnnouncedBlocks, observed) })
					m.fetchWithoutAccess(ctx, outsider, "announcement", announced.Ref)
				})
			}
		},
	})
	assert.Error(t, ctx.Err(), "the watch of announcements ended: %v", err)
}

func (m *mediaWorkload) fetchWithoutAccess(ctx context.Context, sdk *client.Client, source string, ref block.Ref) {
	fetch := unauthorizedFetch{Time: m.getTime(), Interface: source}
	_ = sdk.FetchBlocks(ctx, parseNamespaceID(m.id), block.List{ref}, func(_ int, data []byte) error { // The checker reads ByteCount.
		fetch.ByteCount += len(data)
		return nil
	})
	m.updateRecord(func(r *record) { r.Media.UnauthorizedFetches = append(r.Media.UnauthorizedFetches, fetch) })
}

// runDownloads adds a member, downloads a render with its token, removes it, and then requests a block of that render again.
func (m *mediaWorkload) runDownloads(ctx context.Context, t *testing.T, random *rand.Rand) {
	member := m.cluster.createUser(t)
	for ; ctx.Err() == nil; time.Sleep(10 * retryInterval) {
		chosen := m.chooseRender(random)
		if chosen.Kind != renderCompleted {
			continue
		}
		m.owner.requireStatus(t, 200, "PUT", m.prefix+"/members/"+member.user, object{"role": "viewer"})
		sdk, refs, source := m.downloadRender(t, member, chosen.Path)
		m.owner.requireStatus(t, 204, "DELETE", m.prefix+"/members/"+member.user, nil)
		if len(refs) > 0 {
			m.fetchWithoutAccess(ctx, sdk, source, refs[0])
		}
		sdk.Close()
	}
}

// downloadRender uses a new SDK client, because one that has seen a failure avoids the office cache for minutes.
// It records nothing if the server does not list path.
func (m *mediaWorkload) downloadRender(t *testing.T, reader *device, path string) (sdk *client.Client, refs block.List, source string) {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	var hasCacheFailed atomic.Bool
	sdk = m.cluster.newSDK(t, reader.token, m.cluster.Gateways, func(config *client.Config) { config.OnCacheFailure = func(error) { hasCacheFailed.Store(true) } })
	read := mediaRead{interval: interval{Start: m.getTime()}, Device: reader.id, Interface: "channel", Path: path, ChunkCount: renderChunkCount}
	file, err := sdk.Stat(ctx, parseNamespaceID(m.id), client.Query{Path: path})
	if err != nil {
		return sdk, nil, ""
	}
	var data bytes.Buffer
	if refs, err = sdk.GetBlockList(ctx, parseNamespaceID(m.id), file); err == nil {
		err = sdk.Download(ctx, parseNamespaceID(m.id), file, &data)
	}
	if m.cluster.cache != nil && !hasCacheFailed.Load() {
		read.Interface = "cache"
	} else if m.cluster.cache != nil {
		read.Interface = "failed cache"
	}
	read.Seeds = decodeSeeds(data.Bytes())
	m.recordRead(read, err)
	return sdk, refs, read.Interface
}

// recordFinalState records the journal, and reads each completed render whole on every client.
func (m *mediaWorkload) recordFinalState(t *testing.T) {
	for _, member := range m.clients {
		require.NoError(t, member.waitUntilAcknowledged(member.mediaRoot, recoveryTimeout))
		m.record.Media.Receivers = append(m.record.Media.Receivers, member.id)
	}
	for _, entry := range m.owner.readJournal(t, m.id)[1:] {
		m.record.Media.Changes = append(m.record.Media.Changes, entry.Changes...)
	}
	deadline := time.Now().Add(requestTimeout)
	for _, current := range m.record.Media.Renders {
		for _, member := range m.clients {
			for current.Kind == renderCompleted && !m.readRange(member, current.Path, 0, renderChunkCount) && time.Now().Before(deadline) {
				time.Sleep(retryInterval)
			}
		}
	}
}
