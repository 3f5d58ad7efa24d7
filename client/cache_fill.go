package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

const (
	// maxPendingFillBytes bounds the copies of uploaded blocks. Beyond it, uploads do not fill the cache.
	maxPendingFillBytes = 128 << 20
	fillTimeout         = 10 * time.Second
	// maxFillCloseTime bounds how long Close waits for the fills of the last upload.
	maxFillCloseTime = 250 * time.Millisecond
)

// cacheFills counts the uploaded bytes that are on their way to the cache.
type cacheFills struct{ pendingBytes atomic.Int64 }

func (f *cacheFills) waitUntilIdle() {
	for deadline := time.Now().Add(maxFillCloseTime); f.pendingBytes.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

// fillCache copies blocks that have been uploaded with tokens, and sends them to the office cache in the background. It never waits.
func (c *Client) fillCache(namespace api.NamespaceID, blocks []block.Block, tokens []string) {
	session := c.getCacheSession()
	if session == nil {
		return
	}
	input, size := api.CacheGrantRequest{IsFill: true}, int64(0)
	for index, uploaded := range blocks {
		input.Blocks, size = append(input.Blocks, api.BlockClaim{Ref: uploaded.Ref, Token: tokens[index]}), size+int64(len(uploaded.Data))
	}
	if size < minCachedSize {
		return
	}
	if session.fills.pendingBytes.Add(size) > maxPendingFillBytes {
		session.fills.pendingBytes.Add(-size)
		return
	}
	listSize := len(blocks) * block.PackedRefSize
	body := make([]byte, listSize, listSize+int(size))
	for _, uploaded := range blocks {
		body = append(body, uploaded.Data...)
	}
	go func() {
		defer session.fills.pendingBytes.Add(-size)
		ctx, cancel := context.WithTimeout(session.ctx, fillTimeout)
		defer cancel()
		c.sendFill(ctx, session, namespace, input, body)
	}()
}

// sendFill writes the grant's block list to the start of body, encrypts the blocks that follow it, and sends it.
func (c *Client) sendFill(ctx context.Context, session *cacheSession, namespace api.NamespaceID, input api.CacheGrantRequest, body []byte) {
	granted, err := c.GrantBlocks(ctx, namespace, input)
	if err != nil {
		return
	}
	offset := len(input.Blocks) * block.PackedRefSize
	var refs block.List
	for index, claim := range input.Blocks {
		data := body[offset:][:claim.Size]
		api.ApplyCacheCipher(granted.GetKey(index), data, data)
		offset, refs = offset+len(data), append(refs, claim.Ref)
	}
	copy(body, granted.EncryptRefs(refs))
	session.sendHint(ctx, api.CacheFillPath, granted.Token, len(refs), body)
}
