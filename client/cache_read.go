package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/flow"
)

// maxDiscardsPerRead bounds the round trips that one read spends on wrong blocks. A late read spends one, which heals the cache.
const maxDiscardsPerRead = 2

var (
	errCacheBlockWrong = errors.New("a block has wrong bytes")
	errGrantRefused    = errors.New("the grant was refused; check that the cache's --url names this cluster")
)

// fetchRemoteBlocks is requestBlocks through the office cache. A gateway supplies whatever the cache does not.
func (c *Client) fetchRemoteBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List, receive func(data []byte) error) error {
	var session *cacheSession
	if size := refs.Size(); size >= minCachedSize && size <= api.MaxBlockBytesPerBatch {
		session = c.getCacheSession()
	}
	if session == nil {
		return c.requestBlocks(ctx, namespace, refs, receive)
	}
	read := &cacheRead{client: c, session: session, namespace: namespace, refs: refs, receive: receive}
	cacheError := read.run(ctx)
	if permanent, isPermanent := errors.AsType[permanentError](cacheError); isPermanent {
		return permanent.error
	} else if cacheError == nil {
		return nil
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	lostTime := time.Since(read.attemptTime)
	if !read.isGrantFailure {
		c.suspendCache(session, cacheError, lostTime)
	}
	err := c.requestBlocks(ctx, namespace, read.refs, receive)
	if read.isGrantFailure && err == nil { // Only the grant is refused, so the cluster does not support caches.
		c.suspendCache(session, cacheError, maxSuspension)
	}
	return err
}

// cacheRead is one call of fetchRemoteBlocks.
type cacheRead struct {
	client    *Client
	session   *cacheSession
	namespace api.NamespaceID
	// refs are the blocks that receive has not had.
	refs    block.List
	receive func(data []byte) error
	// partial holds the encrypted bytes of refs[0] that have arrived.
	partial []byte

	attemptTime    time.Time
	isGrantFailure bool
	hedge          *cacheHedge
	// isShared is api.HeaderCacheShared of the latest response.
	isShared atomic.Bool
}

// run returns a permanentError if a gateway must not be asked instead.
func (r *cacheRead) run(ctx context.Context) error {
	cacheContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(r.session.ctx, func() { cancel(errCacheSuspended) })()
	err := r.session.downloads.Run(cacheContext, r.refs.Size(), func(*flow.Request) error { return r.readAll(cacheContext) })
	if r.hedge != nil {
		r.hedge.stop()
	}
	return err
}

// readAll renews the grant until all blocks have arrived. The cache cuts a response off when its grant expires.
func (r *cacheRead) readAll(ctx context.Context) error {
	r.startPrefetch(ctx)
	for discardCount, shouldDiscard := 0, false; ; {
		r.attemptTime = time.Now()
		granted, err := r.requestGrant(ctx)
		if err != nil {
			return err
		}
		if r.hedge == nil {
			r.hedge = r.startHedge(ctx)
		}
		err = r.readGranted(ctx, granted, shouldDiscard)
		shouldDiscard = errors.Is(err, errCacheBlockWrong)
		switch {
		case err == nil || ctx.Err() != nil:
			return err
		case shouldDiscard && discardCount < maxDiscardsPerRead && (discardCount == 0 || time.Since(r.hedge.startTime) < initialHedgeDelay):
			discardCount++
		case shouldDiscard || !isGrantExpiry(err) || time.Since(r.attemptTime) < api.CacheGrantLifetime/2:
			return err
		}
	}
}

// receivedGrant is a grant without its blocks' keys.
type receivedGrant struct {
	api.CacheGrant
	requestTime time.Time
}

// startPrefetch lets the cache fetch the blocks while the device requests their grant. A miss would otherwise take two round trips of the link.
func (r *cacheRead) startPrefetch(ctx context.Context) {
	value, _ := r.session.latestGrants.Load(r.namespace)
	if earlier, isKnown := value.(receivedGrant); isKnown && time.Since(earlier.requestTime) < api.CachePrefetchLifetime {
		packed := earlier.EncryptRefs(r.refs)
		go r.session.sendHint(ctx, api.CachePrefetchPath, earlier.SignPrefetch(packed), len(r.refs), packed)
	}
}

// isGrantExpiry reports whether err is one of the ways in which a cache answers once a grant has expired.
func isGrantExpiry(err error) bool {
	return errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) || errors.Is(err, errGrantRefused)
}

func (r *cacheRead) requestGrant(ctx context.Context) (api.CacheGrant, error) {
	input := api.CacheGrantRequest{Blocks: make([]api.BlockClaim, len(r.refs))}
	for index, ref := range r.refs {
		input.Blocks[index].Ref = ref
	}
	granted, err := r.client.GrantBlocks(ctx, r.namespace, input)
	if err == nil {
		r.client.recordCacheURL(granted.CacheURL)
		r.session.latestGrants.Store(r.namespace, receivedGrant{api.CacheGrant{Token: granted.Token, IDKey: granted.IDKey, PrefetchKey: granted.PrefetchKey}, r.attemptTime})
	} else if ctx.Err() == nil {
		if r.isGrantFailure = true; isRetryable(err) {
			err = permanentError{err} // The retry timeout has passed.
		}
	}
	return granted, err
}

// readGranted makes one request to the cache. With shouldDiscard, the cache first deletes its copy of refs[0].
func (r *cacheRead) readGranted(ctx context.Context, granted api.CacheGrant, shouldDiscard bool) error {
	query := url.Values{}
	setIfNonzero(query, "offset", len(r.partial))
	if shouldDiscard {
		query.Set("discard", "true")
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	request, err := r.session.newRequest(ctx, api.CacheReadPath, query, granted.Token, len(r.refs), granted.EncryptRefs(r.refs))
	if err != nil {
		return err
	}
	timer := time.AfterFunc(cacheResponseTimeout, func() { cancel(errCacheSilent) })
	response, err := r.session.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusUnauthorized {
		return errGrantRefused
	}
	if response.StatusCode != http.StatusOK || response.Header.Get("Content-Type") != api.MediaTypeEncryptedBlocks {
		return fmt.Errorf("response has status %d and content type %.50q", response.StatusCode, response.Header.Get("Content-Type"))
	}
	timer.Stop()
	r.isShared.Store(response.Header.Get(api.HeaderCacheShared) != "")
	for index := 0; len(r.refs) > 0; index++ {
		if err := r.readBlock(response.Body, granted.GetKey(index)); err != nil {
			return err
		}
	}
	return nil
}

// readBlock completes, decrypts and verifies refs[0], and passes it to receive.
func (r *cacheRead) readBlock(source io.Reader, key [api.CacheKeySize]byte) error {
	size := int(r.refs[0].Size)
	if r.partial == nil {
		r.partial = bufferpool.Get(size)[:0]
	}
	for len(r.partial) < size {
		count, err := source.Read(r.partial[len(r.partial):size])
		r.partial = r.partial[:len(r.partial)+count]
		r.session.receivedBytes.Add(int64(count))
		if err != nil && len(r.partial) < size {
			return err
		}
	}
	data := r.partial
	r.partial = nil
	defer bufferpool.Put(data)
	api.ApplyCacheCipher(key, data, data)
	if err := r.client.verifyBlock(block.Block{Ref: r.refs[0], Data: data}); err != nil {
		return fmt.Errorf("%w: %w", errCacheBlockWrong, err)
	}
	r.hedge.isReceiving.Store(true)
	defer r.hedge.isReceiving.Store(false)
	if err := r.receive(data); err != nil {
		return permanentError{err}
	}
	r.refs = r.refs[1:]
	return nil
}
