package client

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/url"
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
		_ = c.sendFill(ctx, session, namespace, input, body) // The cache fetches what it lacks, and reads detect its failure.
	}()
}

// sendFill writes the grant's block list to the start of body, encrypts the blocks that follow it, and sends it.
func (c *Client) sendFill(ctx context.Context, session *cacheSession, namespace api.NamespaceID, input api.CacheGrantRequest, body []byte) error {
	granted, err := c.GrantBlocks(ctx, namespace, input)
	if err != nil {
		return err
	}
	offset := len(input.Blocks) * block.PackedRefSize
	copy(body[:offset], granted.Blocks)
	for index, claim := range input.Blocks {
		data := body[offset:][:claim.Size]
		api.ApplyCacheCipher(granted.GetKey(index), data, data)
		offset += len(data)
	}
	request, err := session.newRequest(ctx, api.CacheFillPath, url.Values{}, granted, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := session.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		return fmt.Errorf("response has status %d, expected %d", response.StatusCode, http.StatusNoContent)
	}
	return nil
}
