package client

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/testing/fakegateway"
)

const (
	simulatedRoundTrip = 80 * time.Millisecond
	simulatedChunkSize = 64 << 10
	simulatedCacheURL  = "http://cache:7440"
)

// simulatedOffice is a gateway behind a link, and a cache, on a fake clock. A block's key is its hash.
type simulatedOffice struct {
	file    api.FileInfo
	content []byte
	blocks  map[block.Hash][]byte
	link    *rate.Limiter
	// directBytes counts what the gateway has sent to the device.
	directBytes atomic.Int64

	// isShared sets api.HeaderCacheShared. The cache writes cacheChunkSize bytes at a time.
	isShared       bool
	cacheChunkSize int

	dialCache func(ctx context.Context) error
	// beforeHeader and beforeChunk delay or alter the cache's response.
	beforeHeader func(ctx context.Context)
	beforeChunk  func(ctx context.Context, chunk []byte)
}

func newSimulatedOffice(linkBytesPerSecond rate.Limit) *simulatedOffice {
	o := &simulatedOffice{
		content: make([]byte, 32<<20), blocks: map[block.Hash][]byte{}, link: rate.NewLimiter(linkBytesPerSecond, simulatedChunkSize),
		cacheChunkSize: simulatedChunkSize, dialCache: func(context.Context) error { return nil }, beforeHeader: func(context.Context) {}, beforeChunk: func(context.Context, []byte) {},
	}
	_, _ = rand.NewChaCha8([32]byte{}).Read(o.content)
	o.file.Kind, o.file.Size = api.KindFile, int64(len(o.content))
	for data := range slices.Chunk(o.content, 4<<20) {
		ref := block.New(data).Ref
		o.blocks[ref.Hash], o.file.Blocks = data, append(o.file.Blocks, ref)
	}
	return o
}

func (o *simulatedOffice) serveGateway(writer http.ResponseWriter, request *http.Request) {
	var query api.BlockQuery
	_ = json.NewDecoder(request.Body).Decode(&query) // Other requests have no body.
	time.Sleep(simulatedRoundTrip)
	switch {
	case strings.HasSuffix(request.URL.Path, "/blocks/grant"):
		granted := api.CacheGrant{Token: "grant"}
		for _, ref := range query.Blocks {
			granted.Keys = append(granted.Keys, ref.Hash[:]...)
		}
		_ = json.NewEncoder(writer).Encode(granted)
	case strings.HasSuffix(request.URL.Path, "/blocks/fetch"):
		writer.Header().Set("Content-Type", api.MediaTypeBlocks)
		for _, ref := range query.Blocks {
			for chunk := range slices.Chunk(append(ref.AppendPacked(nil), o.blocks[ref.Hash]...), simulatedChunkSize) {
				if o.link.WaitN(request.Context(), len(chunk)) != nil {
					return
				}
				o.directBytes.Add(int64(len(chunk)))
				_, _ = writer.Write(chunk)
			}
		}
	default:
		fakegateway.WriteProblem(writer, api.NewProblem(api.CodeNotFound, "no endpoint"))
	}
}

func (o *simulatedOffice) serveCache(writer http.ResponseWriter, request *http.Request) {
	deadline := time.Now().Add(api.CacheGrantLifetime - simulatedRoundTrip)
	packed, _ := io.ReadAll(request.Body)
	index := slices.IndexFunc(o.file.Blocks, func(ref block.Ref) bool { return bytes.Equal(packed, api.CacheGrant{}.EncryptRefs(block.List{ref})) })
	refs := o.file.Blocks[index:]
	offset, _ := strconv.Atoi(request.URL.Query().Get("offset"))
	encrypted := make([]byte, refs[0].Size)
	api.ApplyCacheCipher(refs[0].Hash, encrypted, o.blocks[refs[0].Hash])
	o.beforeHeader(request.Context())
	writer.Header().Set("Content-Type", api.MediaTypeEncryptedBlocks)
	writer.Header().Set("Content-Length", strconv.Itoa(len(encrypted)-offset))
	if o.isShared {
		writer.Header().Set(api.HeaderCacheShared, "true")
	}
	for chunk := range slices.Chunk(encrypted[offset:], o.cacheChunkSize) {
		if http.NewResponseController(writer).Flush() != nil || time.Now().After(deadline) {
			panic(http.ErrAbortHandler)
		}
		o.beforeChunk(request.Context(), chunk)
		_, _ = writer.Write(chunk)
	}
}

// pipeListener accepts the connections of dial.
type pipeListener struct {
	connections chan net.Conn
	closed      chan struct{}
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l pipeListener) Close() error {
	close(l.closed)
	return nil
}

func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// measureDownload returns the duration of a download with cacheURL, and the number of suspensions.
func (o *simulatedOffice) measureDownload(t *testing.T, cacheURL string) (duration time.Duration, suspensionCount int32) {
	listener := pipeListener{make(chan net.Conn, 100), make(chan struct{})}
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == api.CacheReadPath {
			o.serveCache(writer, request)
		} else {
			fakegateway.Wrap(o.serveGateway)(writer, request)
		}
	})}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	var suspensions atomic.Int32
	sdk, err := New(Config{
		Gateways: []string{"http://127.0.0.1:1"}, CacheURL: cacheURL, OnCacheFailure: func(error) { suspensions.Add(1) },
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			if strings.HasSuffix(simulatedCacheURL, address) {
				ctx, cancel := context.WithTimeout(ctx, time.Minute)
				defer cancel()
				if err := o.dialCache(ctx); err != nil {
					return nil, err
				}
			}
			local, remote := net.Pipe()
			listener.connections <- remote
			return local, nil
		},
	})
	require.NoError(t, err)
	var output bytes.Buffer
	startTime := time.Now()
	assert.NoError(t, sdk.Download(t.Context(), 1, o.file, &output))
	duration = time.Since(startTime)
	assert.True(t, bytes.Equal(o.content, output.Bytes()))
	sdk.Close()
	time.Sleep(time.Hour) // Abandoned requests end.
	assert.NoError(t, server.Close())
	serving.Wait()
	return duration, suspensions.Load()
}

func TestFailingCacheCostsADownloadAtMostTwoSeconds(t *testing.T) {
	waitForEnd := func(ctx context.Context) { <-ctx.Done() }
	for name, applyFault := range map[string]func(*simulatedOffice){
		"refusing": func(o *simulatedOffice) { o.dialCache = func(context.Context) error { return syscall.ECONNREFUSED } },
		"unreachable": func(o *simulatedOffice) {
			o.dialCache = func(ctx context.Context) error {
				waitForEnd(ctx)
				return ctx.Err()
			}
		},
		"silent":  func(o *simulatedOffice) { o.beforeHeader = waitForEnd },
		"stalled": func(o *simulatedOffice) { o.beforeChunk = func(ctx context.Context, _ []byte) { waitForEnd(ctx) } },
		"lying":   func(o *simulatedOffice) { o.beforeChunk = func(_ context.Context, chunk []byte) { chunk[0] ^= 1 } },
		"slow": func(o *simulatedOffice) {
			o.beforeChunk = func(context.Context, []byte) { time.Sleep(100 * time.Millisecond) }
		},
		"slow and lying": func(o *simulatedOffice) {
			o.beforeChunk = func(_ context.Context, chunk []byte) {
				time.Sleep(14 * time.Millisecond)
				chunk[0] ^= 1
			}
		},
		"slow after 12 MiB": func(o *simulatedOffice) {
			var sentBytes atomic.Int64
			o.beforeChunk = func(_ context.Context, chunk []byte) {
				if sentBytes.Add(int64(len(chunk))) > 12<<20 {
					time.Sleep(900 * time.Millisecond)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				o := newSimulatedOffice(125e6)
				directDuration, _ := o.measureDownload(t, NoCache)
				applyFault(o)
				duration, suspensionCount := o.measureDownload(t, simulatedCacheURL)
				assert.LessOrEqual(t, duration, directDuration+2*time.Second)
				assert.EqualValues(t, 1, suspensionCount)
			})
		})
	}
}

func TestSlowCacheThatReportsEveryFetchAsSharedIsSuspended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newSimulatedOffice(125e6)
		o.file.Blocks, o.file.Size, o.content = o.file.Blocks[:1], 4<<20, o.content[:4<<20]
		o.isShared, o.cacheChunkSize = true, 16<<10
		o.beforeChunk = func(context.Context, []byte) { time.Sleep(700 * time.Millisecond) }
		duration, suspensionCount := o.measureDownload(t, simulatedCacheURL)
		assert.LessOrEqual(t, duration, 2*time.Minute+2*time.Second)
		assert.EqualValues(t, 1, suspensionCount)
	})
}

func TestDeviceKeepsAHealthyCacheBehindASlowLink(t *testing.T) {
	for _, linkBytesPerSecond := range []rate.Limit{250e3, 1.25e6, 12.5e6} {
		synctest.Test(t, func(t *testing.T) {
			o := newSimulatedOffice(linkBytesPerSecond)
			o.beforeChunk = func(ctx context.Context, chunk []byte) { _ = o.link.WaitN(ctx, len(chunk)) }
			_, suspensionCount := o.measureDownload(t, simulatedCacheURL)
			assert.Zero(t, suspensionCount, "%g bytes/s", linkBytesPerSecond)
			assert.LessOrEqual(t, o.directBytes.Load(), int64(4<<20), "%g bytes/s", linkBytesPerSecond)
		})
	}
}
