package officecache

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

const (
	// maxBufferedBytes bounds the memory of the blocks that are arriving or waiting for the disk.
	maxBufferedBytes = 1 << 30
	// arrivalChunkSize is the most that a fetch reads before it wakes the requests for its block.
	arrivalChunkSize = 256 << 10
	// hedgeLeaseDuration exceeds the interval between the requests of a device that waits for a block.
	hedgeLeaseDuration = api.CacheGrantLifetime * 3 / 2
)

var errFetchFailed = errors.New("the fetch of the block failed")

// arrival is a block on its way from a gateway or a device to the disk. Requests read it while it grows.
// Cache.arrivals holds at most one for each block, which makes the block cross the link once.
type arrival struct {
	ref   block.Ref
	owner *grantedRequest
	// Until hedgeLeaseExpiry, only hedgeSession compares the fetch with a gateway. Cache.mutex guards both.
	hedgeSession     string
	hedgeLeaseExpiry time.Time

	mutex sync.Mutex
	// data only grows, so a reader may use its bytes without the mutex.
	data      []byte
	hasFailed bool
	// changed is closed and replaced at each change.
	changed chan struct{}
}

func (a *arrival) publish(data []byte, hasFailed bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.data, a.hasFailed = data, hasFailed
	close(a.changed)
	a.changed = make(chan struct{})
}

func (a *arrival) hasBytes(offset int64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return int64(len(a.data)) > offset
}

// waitForBytes returns the bytes from offset on, once there is at least one.
func (a *arrival) waitForBytes(ctx context.Context, offset int64) ([]byte, error) {
	for {
		a.mutex.Lock()
		data, hasFailed, changed := a.data, a.hasFailed, a.changed
		a.mutex.Unlock()
		if int64(len(data)) > offset {
			return data[offset:], nil
		} else if hasFailed {
			return nil, errFetchFailed
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// readFrom reads the whole block from source. After a failure it may be called again, and then skips the bytes that it has.
// Only the owner of the arrival calls it.
func (a *arrival) readFrom(source io.Reader) error {
	data := a.data
	if data == nil {
		data = make([]byte, 0, a.ref.Size)
	}
	if _, err := io.CopyN(io.Discard, source, int64(len(data))); err != nil {
		return err
	}
	for publishTime, publishedCount := time.Now(), len(data); len(data) < cap(data); {
		count, err := source.Read(data[len(data):cap(data)])
		data = data[:len(data)+count]
		if len(data) == cap(data) || len(data)-publishedCount >= arrivalChunkSize || time.Since(publishTime) >= api.CacheGrantLifetime/20 {
			a.publish(data, false)
			publishTime, publishedCount = time.Now(), len(data)
		}
		if err != nil && len(data) < cap(data) {
			return err
		}
	}
	return nil
}

// claimBlocks records a grant, unless request is a prefetch, for its blocks from firstIndex on, and returns the arrival of each, or nil for one that is stored.
// claimed are the new arrivals, at claimedIndexes of request.refs. The caller must pass them to receiveArrivals.
func (c *Cache) claimBlocks(request *grantedRequest, firstIndex int) (arrivals, claimed []*arrival, claimedIndexes []int) {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, ref := range request.refs[firstIndex:] {
		current := c.arrivals[ref]
		if !request.isPrefetch {
			c.store.RecordGrant(ref, now)
		}
		if current == nil && !c.store.HasBlock(ref) {
			current = &arrival{ref: ref, owner: request, hedgeSession: request.session, hedgeLeaseExpiry: now.Add(hedgeLeaseDuration), changed: make(chan struct{})}
			c.arrivals[ref], claimed, claimedIndexes = current, append(claimed, current), append(claimedIndexes, firstIndex+index)
		}
		arrivals = append(arrivals, current)
	}
	return arrivals, claimed, claimedIndexes
}

// tryAcquireHedgeLease makes session the one that hedges arrivals, which may contain nil, unless another session has a lease on one.
// A fetch outlives the device that started it, so without the expiry of a lease nobody would detect that it is slow.
func (c *Cache) tryAcquireHedgeLease(arrivals []*arrival, session string, now time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, current := range arrivals {
		if current != nil && current.hedgeSession != session && now.Before(current.hedgeLeaseExpiry) {
			return false
		}
	}
	for _, current := range arrivals {
		if current != nil {
			current.hedgeSession, current.hedgeLeaseExpiry = session, now.Add(hedgeLeaseDuration)
		}
	}
	return true
}

func (c *Cache) removeArrival(ended *arrival) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.arrivals, ended.ref)
}

// storeArrival writes a complete arrival to the disk. Its requests do not wait for that, and a failure does not affect them.
func (c *Cache) storeArrival(complete *arrival) {
	if err := c.store.Put(complete.ref, complete.data, time.Now()); err != nil {
		c.metrics.writeFailures.Inc()
		c.writeFailureLog.Do(func() { c.logger.Warn("a block was not stored", "error", err) })
	}
	c.removeArrival(complete)
}

func (c *Cache) abandonArrivals(abandoned []*arrival) {
	for _, current := range abandoned {
		c.removeArrival(current)
		current.publish(current.data, true)
	}
}

// receiveArrivals calls transfer, which passes a reader of each of claimed, in order, to receive. It ends all of claimed.
// receive may be called again for a block after it has failed.
func (c *Cache) receiveArrivals(ctx context.Context, claimed []*arrival, transfer func(receive func(source io.Reader) error) error) error {
	var size int64
	for _, current := range claimed {
		size += int64(current.ref.Size)
	}
	if err := c.buffers.Acquire(ctx, size); err != nil {
		c.abandonArrivals(claimed)
		return err
	}
	defer c.buffers.Release(size)
	completed := make(chan *arrival, len(claimed))
	var writer sync.WaitGroup
	defer writer.Wait()
	defer close(completed)
	writer.Go(func() {
		for complete := range completed {
			c.storeArrival(complete)
		}
	})
	err := transfer(func(source io.Reader) error {
		err := claimed[0].readFrom(source)
		if err == nil {
			completed <- claimed[0]
			claimed = claimed[1:]
		}
		return err
	})
	c.abandonArrivals(claimed)
	return err
}

// fetchMissingBlocks returns the arrivals of claimBlocks, and starts to fetch the new ones. The fetch outlives the request,
// because other devices may be waiting for it. The gateway ends it if the grant's device loses its access.
func (c *Cache) fetchMissingBlocks(request *grantedRequest, firstIndex int) []*arrival {
	arrivals, claimed, indexes := c.claimBlocks(request, firstIndex)
	if len(claimed) == 0 {
		return arrivals
	}
	query := api.EncryptedBlockQuery{Blocks: request.packedBlocks, Indexes: indexes}
	c.fetches.Go(func() {
		bufferContext, cancel := context.WithDeadline(c.fetchContext, request.deadline)
		defer cancel()
		err := c.receiveArrivals(bufferContext, claimed, func(receive func(io.Reader) error) error {
			return c.gateways.FetchEncryptedBlocks(c.fetchContext, request.claims.Namespace, request.token, query, func(source io.Reader) error {
				return receive(countingReader{source, c.metrics.fetchedBytes})
			})
		})
		if err != nil && c.fetchContext.Err() == nil {
			c.metrics.fetchFailures.Inc()
			c.fetchFailureLog.Do(func() { c.logger.Warn("blocks were not fetched", "namespace", request.claims.Namespace, "error", err) })
		}
	})
	return arrivals
}
