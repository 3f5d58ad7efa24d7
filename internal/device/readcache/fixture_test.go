package readcache

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

const (
	kib, mib      = 1 << 10, 1 << 20
	testRoundTrip = 40 * time.Millisecond
)

var errOffline = errors.New("the server is unreachable")

// fakeServer answers each request after testRoundTrip of the fake clock of package synctest. It is also the Siblings of its files.
type fakeServer struct {
	mutex    sync.Mutex
	contents map[string]Content
	data     map[api.FileID][]byte
	lists    map[api.FileID]block.List
	blocks   map[block.Hash][]byte
	// failure is the answer to every request, and lostBlock makes those for one block fail.
	failure   error
	lostBlock block.Hash
	// blockDelay is added to each request for blocks.
	blockDelay time.Duration
	traffic    traffic
}

type traffic struct {
	listCount, rangeCount, blockCount, cancelledCount int
	rangeBytes, blockBytes                            int64
}

func (s *fakeServer) respond(ctx context.Context, delay time.Duration, record func()) error {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() != nil {
		s.traffic.cancelledCount++
		return context.Cause(ctx)
	} else if s.failure == nil {
		record()
	}
	return s.failure
}

func (s *fakeServer) GetBlockList(ctx context.Context, _ api.NamespaceID, file api.FileInfo) (refs block.List, err error) {
	err = s.respond(ctx, testRoundTrip, func() { refs, s.traffic.listCount = s.lists[file.FileID], s.traffic.listCount+1 })
	return refs, err
}

func (s *fakeServer) FetchBlocks(ctx context.Context, _ api.NamespaceID, refs block.List, receive func(int, []byte) error) error {
	err := s.respond(ctx, testRoundTrip+s.blockDelay, func() { s.traffic.blockCount += len(refs); s.traffic.blockBytes += refs.Size() })
	for index := 0; index < len(refs) && err == nil; index++ {
		if refs[index].Hash == s.lostBlock {
			return api.NewProblem(api.CodeBlockLost, "block %s is lost", s.lostBlock)
		}
		err = receive(index, s.blocks[refs[index].Hash])
	}
	return err
}

func (s *fakeServer) ReadRange(ctx context.Context, _ api.NamespaceID, file api.FileInfo, buffer []byte, offset int64) error {
	return s.respond(ctx, testRoundTrip, func() {
		copy(buffer, s.data[file.FileID][offset:offset+int64(len(buffer))])
		s.traffic.rangeCount++
		s.traffic.rangeBytes += int64(len(buffer))
	})
}

func (s *fakeServer) ListNames() []string { return slices.Collect(maps.Keys(s.contents)) }

func (s *fakeServer) FindContent(name string) (Content, bool) {
	content, isFound := s.contents[name]
	return content, isFound
}

type fixture struct {
	*fakeServer
	t      *testing.T
	config Config
	cache  *Cache
}

// runWithFixture calls test under a fake clock, with a cache of size bytes.
func runWithFixture(t *testing.T, size int64, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		server := &fakeServer{contents: map[string]Content{}, data: map[api.FileID][]byte{}, lists: map[api.FileID]block.List{}, blocks: map[block.Hash][]byte{}}
		f := &fixture{fakeServer: server, t: t, config: Config{Directory: t.TempDir(), Size: size, Server: server}}
		f.restart(func() {})
		defer func() { require.NoError(t, f.cache.Close()) }()
		test(f)
	})
}

// restart calls whileClosed between the end of the current cache and the start of the next.
func (f *fixture) restart(whileClosed func()) {
	if f.cache != nil {
		require.NoError(f.t, f.cache.Close())
	}
	whileClosed()
	var err error
	f.cache, err = Open(f.config)
	require.NoError(f.t, err)
}

// randomBytes backs all files, each from its own offset, so that large files cost no memory of their own.
var randomBytes = sync.OnceValue(func() []byte {
	data := make([]byte, 65*mib)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
})

func (f *fixture) addFile(name string, size, blockSize int) Content {
	return f.addData(name, randomBytes()[len(f.contents)*101:][:size], blockSize)
}

func (f *fixture) addData(name string, data []byte, blockSize int) Content {
	var refs block.List
	for part := range slices.Chunk(data, blockSize) {
		ref := block.Ref{Hash: block.Sum(part), Size: uint32(len(part))}
		refs, f.blocks[ref.Hash] = append(refs, ref), part
	}
	content := Content{Namespace: 1, FileID: api.FileID(len(f.contents) + 1), Revision: 1, ContentID: refs.ContentID(), Size: int64(len(data))}
	f.contents[name], f.data[content.FileID], f.lists[content.FileID] = content, data, refs
	return content
}

func (f *fixture) setFailure(err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.failure = err
}

// takeTraffic lets all requests end, and returns those since its last call.
func (f *fixture) takeTraffic() (taken traffic) {
	time.Sleep(time.Minute)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	taken, f.traffic = f.traffic, traffic{}
	return taken
}

// readRange returns the error of a read within the file, or one that describes wrong bytes.
func (f *fixture) readRange(reader *Reader, offset, size int64) error {
	buffer := make([]byte, min(size, reader.file.Size-offset))
	if data, release := reader.BorrowRange(offset, len(buffer)); data != nil {
		defer release()
		buffer = data
	} else if _, err := reader.ReadAt(f.t.Context(), buffer, offset); err != nil {
		return err
	}
	if string(buffer) != string(f.data[reader.file.FileID][offset:][:len(buffer)]) {
		return fmt.Errorf("%d bytes at offset %d of file %d are wrong", len(buffer), offset, reader.file.FileID)
	}
	return nil
}

// readSpan reads in steps of 256 KiB, as the kernel does.
func (f *fixture) readSpan(reader *Reader, start, end int64) {
	for offset := start; offset < end; offset += 256 * kib {
		require.NoError(f.t, f.readRange(reader, offset, min(256*kib, end-offset)))
	}
}

// openFile gives the hint that a drive gives.
func (f *fixture) openFile(name string) *Reader {
	reader := f.cache.NewReader(f.contents[name])
	reader.HintSiblings("directory", name, f.fakeServer)
	synctest.Wait()
	return reader
}

func (f *fixture) readFile(name string) {
	reader := f.openFile(name)
	defer reader.Close()
	f.readSpan(reader, 0, reader.file.Size)
}

// countRoundTrips returns the duration of work, which only requests prolong.
func countRoundTrips(work func()) int {
	startTime := time.Now()
	work()
	return int(time.Since(startTime) / testRoundTrip)
}
