// Package thumbnail renders small versions of images, within fixed bounds on memory and concurrency.
//
// It knows nothing of access. Its cache is keyed by content, so a caller must first resolve a readable revision.
package thumbnail

import (
	"bytes"
	"context"
	"errors"
	"hash/maphash"
	"image"
	"io"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

const (
	// MaxSourceBytes bounds the file, which a worker holds in memory.
	MaxSourceBytes = 64 << 20
	// maxDecodingBytes bounds the pixels of all workers together.
	maxDecodingBytes = 512 << 20
	// headerBytes is read first, so that most refusals do not read the whole file.
	headerBytes     = 64 << 10
	decodingTimeout = 15 * time.Second

	// There is one worker per coresPerWorker cores, so that thumbnails leave the rest to saves.
	coresPerWorker = 4
	maxWorkerCount = 4
	// Users are hashed to queues that take turns.
	queueCount     = 64
	maxQueueLength = 256

	maxCacheBytes           = 64 << 20
	cacheEntryOverheadBytes = 512
)

var errDecodingTimeout = api.NewProblem(api.CodeUnavailable, "the image was not decoded within %s", decodingTimeout)

// Image is an encoded thumbnail. Data must not be modified.
type Image struct {
	MediaType string
	Data      []byte
}

// Key identifies a thumbnail. It includes the namespace, so that the latency of a request reveals nothing about another.
type Key struct {
	Namespace api.NamespaceID
	ContentID block.Hash
	// Size is a result of RoundSize.
	Size int
}

// Request describes the source of a thumbnail.
type Request struct {
	Key
	User        string
	SourceBytes int64
	// ReadRange writes the bytes of the source from start up to end.
	ReadRange func(ctx context.Context, start, end int64, output io.Writer) error
}

// result is an image, or a refusal that depends only on the content.
type result struct {
	image   Image
	refusal error
}

type queue struct {
	length atomic.Int32
	// slots bounds the requests of this queue that hold or wait for a worker.
	slots *semaphore.Weighted
}

// Service renders and caches thumbnails. It is safe for concurrent use.
type Service struct {
	seed            maphash.Seed
	queues          [queueCount]queue
	workers, memory *semaphore.Weighted

	mutex      sync.Mutex
	cache      *simplelru.LRU[Key, result]
	cacheBytes int
}

// NewService returns a service with an empty cache.
func NewService() *Service {
	workerCount := int64(min(max(runtime.GOMAXPROCS(0)/coresPerWorker, 1), maxWorkerCount))
	s := &Service{seed: maphash.MakeSeed(), workers: semaphore.NewWeighted(workerCount), memory: semaphore.NewWeighted(maxDecodingBytes)}
	for index := range s.queues {
		s.queues[index].slots = semaphore.NewWeighted(workerCount)
	}
	s.cache, _ = simplelru.NewLRU(math.MaxInt, func(_ Key, evicted result) { // It fails only for a size below 1.
		s.cacheBytes -= cacheEntryOverheadBytes + len(evicted.image.Data)
	})
	return s
}

// RoundSize returns the size of the thumbnail for a size parameter, of which 0 selects the default.
func RoundSize(requestedSize uint64) (int, error) {
	if requestedSize == 0 {
		return api.DefaultThumbnailSize, nil
	}
	for size := api.MinThumbnailSize; size <= api.MaxThumbnailSize; size *= 2 {
		if requestedSize <= uint64(size) {
			return size, nil
		}
	}
	return 0, api.NewProblem(api.CodeInvalidRequest, "parameter size is %d, the limit is %d", requestedSize, api.MaxThumbnailSize)
}

// GetImage returns the thumbnail. A source that is too large gives api.CodeTooLarge, and one that does not decode api.CodeInvalidRequest.
func (s *Service) GetImage(ctx context.Context, request Request) (Image, error) {
	if request.SourceBytes > MaxSourceBytes {
		return Image{}, api.NewProblem(api.CodeTooLarge, "the file has %d bytes, the limit for a thumbnail is %d", request.SourceBytes, MaxSourceBytes)
	}
	if cached, isCached := s.findResult(request.Key); isCached {
		return cached.image, cached.refusal
	}
	release, err := s.acquireWorker(ctx, request.User)
	if err != nil {
		return Image{}, err
	}
	defer release()
	rendered, isCached := s.findResult(request.Key)
	if !isCached {
		if rendered, err = s.renderSource(ctx, request); err != nil {
			return Image{}, err
		}
		s.storeResult(request.Key, rendered)
	}
	return rendered.image, rendered.refusal
}

func (s *Service) acquireWorker(ctx context.Context, user string) (release func(), err error) {
	selected := &s.queues[maphash.String(s.seed, user)%queueCount]
	defer selected.length.Add(-1)
	if selected.length.Add(1) > maxQueueLength {
		return nil, api.NewProblem(api.CodeOverloaded, "%d thumbnail requests are queued", maxQueueLength)
	}
	if err := selected.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := s.workers.Acquire(ctx, 1); err != nil {
		selected.slots.Release(1)
		return nil, err
	}
	return func() {
		s.workers.Release(1)
		selected.slots.Release(1)
	}, nil
}

// renderSource returns an error only for a failure that a retry may not have.
func (s *Service) renderSource(ctx context.Context, request Request) (result, error) {
	var source bytes.Buffer
	var decoded header
	var requiredBytes int64
	for _, end := range []int64{min(headerBytes, request.SourceBytes), request.SourceBytes} {
		if start := int64(source.Len()); start < end {
			source.Grow(int(end - start))
			if err := request.ReadRange(ctx, start, end, &source); err != nil {
				return result{}, err
			}
		}
		var err error
		if decoded, err = decodeHeader(source.Bytes()); errors.Is(err, image.ErrFormat) || err != nil && end == request.SourceBytes {
			return result{refusal: newFormatProblem(err)}, nil
		} else if err != nil {
			continue // The dimensions follow long metadata, or the pixels of a TIFF.
		}
		bytesPerPixel, scalingBytes := decoded.estimateBytesPerPixel(source.Bytes()), estimateScalingBytes(request.Size)
		maxPixelCount := (maxDecodingBytes - scalingBytes) / bytesPerPixel
		if int64(decoded.Width) > maxPixelCount/int64(decoded.Height) {
			return result{refusal: api.NewProblem(api.CodeTooLarge, "the image has %d x %d pixels, the limit for a thumbnail of this encoding is %d pixels",
				decoded.Width, decoded.Height, maxPixelCount)}, nil
		}
		requiredBytes = int64(decoded.Width)*int64(decoded.Height)*bytesPerPixel + scalingBytes
	}
	if err := decoded.checkScanCount(source.Bytes()); err != nil {
		return result{refusal: err}, nil
	}
	if err := s.memory.Acquire(ctx, requiredBytes); err != nil {
		return result{}, err
	}
	defer s.memory.Release(requiredBytes)
	ctx, cancel := context.WithTimeoutCause(ctx, decodingTimeout, errDecodingTimeout)
	defer cancel()
	rendered, err := renderImage(ctx, source.Bytes(), request.Size)
	if api.GetCode(err) == api.CodeInvalidRequest {
		return result{refusal: err}, nil
	}
	return result{image: rendered}, err
}

func (s *Service) findResult(key Key) (result, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.cache.Get(key)
}

func (s *Service) storeResult(key Key, rendered result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cache.Remove(key)
	s.cache.Add(key, rendered)
	for s.cacheBytes += cacheEntryOverheadBytes + len(rendered.image.Data); s.cacheBytes > maxCacheBytes; {
		s.cache.RemoveOldest()
	}
}
