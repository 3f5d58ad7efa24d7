package repository

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/repository/objectstore"
)

const testPassword = "password"

func TestMain(m *testing.M) {
	derivePasswordKey = func(password string, salt []byte) []byte {
		key := sha256.Sum256(append([]byte(password), salt...))
		return key[:]
	}
	targetPackBytes, readRetryDelays = 1000, make([]time.Duration, len(readRetryDelays))
	os.Exit(m.Run())
}

var errInjected = errors.New("no space left on the test's store")

// memoryStore is an objectstore.Store whose writes can fail.
type memoryStore struct {
	mutex   sync.Mutex
	objects map[string][]byte
	// All writes fail after remainingWriteCount, unless that is negative. With keepsFailedWrite, the first of them takes effect.
	remainingWriteCount int
	keepsFailedWrite    bool
	retainedNames       map[string]bool
	readError           error
}

func newMemoryStore() *memoryStore {
	return &memoryStore{objects: map[string][]byte{}, remainingWriteCount: -1, retainedNames: map[string]bool{}}
}

func (s *memoryStore) clone() *memoryStore {
	cloned := newMemoryStore()
	cloned.objects = maps.Clone(s.objects)
	return cloned
}

func (s *memoryStore) Put(_ context.Context, name string, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.remainingWriteCount != 0 || s.keepsFailedWrite {
		s.objects[name] = slices.Clone(data)
	}
	if s.remainingWriteCount == 0 {
		s.keepsFailedWrite = false
		return errInjected
	}
	s.remainingWriteCount--
	return nil
}

func (s *memoryStore) Create(ctx context.Context, name string, data []byte) error {
	return s.Put(ctx, name, data)
}

func (s *memoryStore) Read(_ context.Context, name string, offset int64, buffer []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readError != nil && strings.HasPrefix(name, packDirectory) {
		return s.readError
	}
	if count, _ := bytes.NewReader(s.objects[name]).ReadAt(buffer, offset); count < len(buffer) {
		return objectstore.ErrUnreadable
	}
	return nil
}

func (s *memoryStore) List(_ context.Context, directory string, visit func(string, int64) error) error {
	s.mutex.Lock()
	objects := maps.Clone(s.objects)
	s.mutex.Unlock()
	for name, data := range objects {
		if directory == "" || strings.HasPrefix(name, directory+"/") {
			if err := visit(name, int64(len(data))); err != nil {
				return err
			}
		}
	}
	return nil
}

// Lock excludes nobody, because no data may depend on it.
func (s *memoryStore) Lock(ctx context.Context) (context.Context, func(), error) {
	return ctx, func() {}, nil
}

func (s *memoryStore) Retain(_ context.Context, name string, _ time.Time) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retainedNames[name] = true
	return nil
}

func (s *memoryStore) Close() {}

func (s *memoryStore) listNames(directory string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.objects)), func(name string) bool { return !strings.HasPrefix(name, directory) })
}

// fakeCluster is a Source with two shards, both of which reference some blocks.
type fakeCluster struct {
	clusterID string
	blocks    map[block.Ref][]byte
	// isCollected marks blocks that the export references, and that are purged and collected afterwards.
	isCollected map[block.Ref]bool
	fetchError  error

	mutex        sync.Mutex
	fetchedCount int
}

func newFakeCluster() *fakeCluster {
	return &fakeCluster{clusterID: "cluster", blocks: map[block.Ref][]byte{}, isCollected: map[block.Ref]bool{}}
}

func (c *fakeCluster) addBlocks(count int) (added block.List) {
	for range count {
		random := rand.New(rand.NewPCG(uint64(len(c.blocks)), 0))
		created := block.New(fmt.Appendf(make([]byte, random.IntN(400)), "content of block %d", len(c.blocks)))
		c.blocks[created.Ref], added = created.Data, append(added, created.Ref)
	}
	return added
}

func (c *fakeCluster) PlanBackup(context.Context) (api.BackupPlan, error) {
	return api.BackupPlan{ClusterID: c.clusterID, HistoryID: "history", StartTime: time.Unix(1e9, 0).UTC(), GroupCount: 3, ParallelCount: 2}, nil
}

// DownloadBackupGroup splits each value between two chunks.
func (c *fakeCluster) DownloadBackupGroup(_ context.Context, _ string, group int, save func(io.Reader) error) error {
	var frame bytes.Buffer
	compressor, _ := zstd.NewWriter(&frame, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<16))
	for ref := range c.blocks {
		if group == 0 || int(ref.Hash[0])%3 == group {
			continue
		}
		key := [][]byte{binary.BigEndian.AppendUint64(append([]byte("R"), ref.Hash[:]...), uint64(group))}
		value, _ := (&journalpb.BlockReference{ReferenceCount: 1, Size: ref.Size}).MarshalVT()
		_, _ = protodelim.MarshalTo(compressor, &backup.Chunk{Group: uint32(group), Keys: key, Values: [][]byte{value[:3]}})
		_, _ = protodelim.MarshalTo(compressor, &backup.Chunk{Group: uint32(group), Keys: key, Values: [][]byte{value[3:]}, IsContinuation: true})
	}
	_, _ = protodelim.MarshalTo(compressor, &backup.Chunk{Group: uint32(group), IsLast: true})
	return errors.Join(compressor.Close(), save(&frame))
}

func (c *fakeCluster) FetchBackupBlocks(_ context.Context, _ string, refs block.List, receive func(block.Ref, []byte)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fetchError != nil {
		return c.fetchError
	}
	for _, ref := range refs {
		if c.fetchedCount++; c.isCollected[ref] {
			receive(ref, nil)
		} else {
			receive(ref, c.blocks[ref])
		}
	}
	return nil
}

func (c *fakeCluster) ListBackupRevocations(context.Context, string) (api.BackupRevocations, error) {
	return api.BackupRevocations{Revocations: []json.RawMessage{json.RawMessage(`{"kind":"device","user":"alice","id":"1"}`)}}, nil
}

func (c *fakeCluster) runBackup(t *testing.T, store objectstore.Store) (Summary, error) {
	return (&Backup{Source: c, Store: store, Password: testPassword}).Run(t.Context())
}

func (c *fakeCluster) requireBackup(t *testing.T, store objectstore.Store) Summary {
	t.Helper()
	summary, err := c.runBackup(t, store)
	require.NoError(t, err)
	return summary
}

// memoryDestination implements Destination.
type memoryDestination struct {
	mutex  sync.Mutex
	blocks map[block.Ref][]byte
}

func (d *memoryDestination) FindMissingBlocks(_ context.Context, refs block.List) (map[block.Hash]bool, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isMissing := map[block.Hash]bool{}
	for _, ref := range refs {
		isMissing[ref.Hash] = d.blocks[ref] == nil
	}
	return isMissing, nil
}

func (d *memoryDestination) WriteBlocks(_ context.Context, blocks []block.Block) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, written := range blocks {
		if d.blocks[written.Ref] != nil {
			return fmt.Errorf("block %s is written twice", written.Hash)
		}
		d.blocks[written.Ref] = slices.Clone(written.Data)
	}
	return nil
}

// restorePoint adds the point's blocks to blocks, and returns how many are missing.
func restorePoint(ctx context.Context, store objectstore.Store, selector string, blocks map[block.Ref][]byte) (missingCount int64, err error) {
	opened, err := Open(ctx, store, testPassword)
	if err != nil {
		return 0, err
	}
	point, err := opened.OpenPoint(ctx, selector)
	if err != nil {
		return 0, err
	}
	if _, err := point.ListRevocations(ctx); err != nil {
		return 0, err
	}
	content, err := point.OpenContent(ctx)
	if err != nil {
		return 0, err
	}
	defer content.Close()
	damagedCount, _, err := content.CopyBlocks(ctx, &memoryDestination{blocks: blocks}, new(Progress))
	return content.MissingBlockCount + damagedCount, err
}

func requireRestoredBlocks(t *testing.T, store objectstore.Store, selector string, expected map[block.Ref][]byte) {
	t.Helper()
	actual := map[block.Ref][]byte{}
	missingCount, err := restorePoint(t.Context(), store, selector, actual)
	require.NoError(t, err)
	require.Zero(t, missingCount)
	require.Equal(t, expected, actual)
}

func verifyStore(t *testing.T, store objectstore.Store, options VerifyOptions) Report {
	t.Helper()
	opened, err := Open(t.Context(), store, testPassword)
	require.NoError(t, err)
	report, err := opened.Verify(t.Context(), options, new(Progress))
	require.NoError(t, err)
	return report
}
