package httpapi

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/gateway/files"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

// maxFramesBytes is the length of the longest valid sequence of block frames.
const maxFramesBytes = api.MaxBlockBytesPerBatch + api.MaxBlocksPerRequest*block.PackedRefSize

func init() {
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/blocks", handle: bindHandler(fileEndpoints.uploadBlocks), writesBlocks: true})
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/blocks/missing", parameters: []string{"verify"}, handle: bindHandler(fileEndpoints.findMissingBlocks)})
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/blocks/fetch", handle: bindHandler(fileEndpoints.fetchBlocks)})
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/pages", handle: bindHandler(fileEndpoints.createPage)})
}

func (h fileEndpoints) uploadBlocks(ctx context.Context, call *call) error {
	if err := h.files.RequireWritable(ctx, call.scope); err != nil {
		return err
	}
	blocks, err := call.readBlockFrames()
	if err != nil {
		return err
	}
	tokens, err := h.files.UploadBlocks(ctx, call.newFileRequest(), blocks)
	return call.writeResult(api.UploadResult{Tokens: tokens}, err)
}

// readBlockFrames returns the verified blocks of a body of api.MediaTypeBlocks.
func (c *call) readBlockFrames() ([]chain.Block, error) {
	if _, err := matchContentType(c.request.Header, api.MediaTypeBlocks); err != nil {
		return nil, err
	}
	frames, err := c.readBody(maxFramesBytes)
	if err != nil {
		return nil, err
	}
	return files.ParseBlockFrames(frames)
}

func (c *call) readBlockQuery() (block.List, error) {
	var query api.BlockQuery
	if err := c.readJSON(&query); err != nil {
		return nil, err
	}
	for _, ref := range query.Blocks {
		if err := files.ValidateRef(ref); err != nil {
			return nil, err
		}
	}
	return query.Blocks, files.CheckBatchLimits(len(query.Blocks), 0)
}

func (h fileEndpoints) findMissingBlocks(ctx context.Context, call *call) error {
	refs, err := call.readBlockQuery()
	if err != nil {
		return err
	}
	shouldVerify, err := call.getBoolParameter("verify")
	if err != nil {
		return err
	}
	missing, err := h.shards.FindMissingBlocks(ctx, call.scope, refs)
	result := api.MissingBlocks{Missing: append([]block.Hash{}, missing...)}
	if err == nil && shouldVerify {
		result.Lost, err = h.findLostBlocks(ctx, call, refs, missing)
	}
	return call.writeResult(result, err)
}

// findLostBlocks does not ask storage about missing, which another namespace may have stored. It is admitted as a download of refs.
func (h fileEndpoints) findLostBlocks(ctx context.Context, call *call, refs block.List, missing []block.Hash) (_ []block.Hash, err error) {
	if err := files.CheckBatchLimits(len(refs), refs.Size()); err != nil {
		return nil, err
	}
	isMissing := map[block.Hash]bool{}
	for _, hash := range missing {
		isMissing[hash] = true
	}
	refs = slices.DeleteFunc(refs, func(ref block.Ref) bool { return isMissing[ref.Hash] })
	if ctx, err = call.classifyDownload(ctx, refs.Size()); err != nil {
		return nil, err
	}
	return h.files.FindLostBlocks(ctx, call.newFileRequest(), refs)
}

func (h fileEndpoints) fetchBlocks(ctx context.Context, call *call) error {
	refs, err := call.readBlockQuery()
	if err != nil {
		return err
	}
	if err := files.CheckBatchLimits(len(refs), refs.Size()); err != nil {
		return err
	}
	header := make([]byte, 0, block.PackedRefSize)
	writeFrame := func(ref block.Ref, data []byte) error {
		if !call.hasResponded {
			call.hasResponded = true
			call.writer.Header().Set("Content-Type", api.MediaTypeBlocks)
			call.writer.Header().Set("Content-Length", strconv.FormatInt(refs.Size()+int64(len(refs))*block.PackedRefSize, 10))
		}
		_, _ = call.writer.Write(ref.AppendPacked(header)) // An error repeats in the next write.
		return call.writeContent(data)
	}
	return h.serveBlocks(ctx, call, refs, writeFrame)
}

// serveBlocks authorizes a download of refs, and passes each block to write.
func (h fileEndpoints) serveBlocks(ctx context.Context, call *call, refs block.List, write func(block.Ref, []byte) error) (err error) {
	if ctx, err = call.classifyDownload(ctx, refs.Size()); err != nil {
		return err
	}
	checkAccess := func(ctx context.Context) error { return h.files.CheckBlocksAreReferenced(ctx, call.scope, refs) }
	if err := checkAccess(ctx); err != nil {
		return err
	}
	return call.streamBlocks(ctx, checkAccess, write, func(sink files.Sink) error {
		sink.VerifiesHashes = call.request.Header.Get(api.HeaderVerifiesHashes) == "true"
		return h.files.SendBlocks(ctx, call.newFileRequest(), refs, sink)
	})
}

// streamBlocks calls send with a sink that passes each block to write. See downloadAccess for checkAccess.
func (c *call) streamBlocks(ctx context.Context, checkAccess func(context.Context) error, write func(block.Ref, []byte) error, send func(files.Sink) error) error {
	if err := c.admitAsMember(ctx); err != nil {
		return err
	}
	c.download = c.startDownloadAccess(ctx, checkAccess)
	defer c.download.stop()
	err := send(files.Sink{CheckAccess: checkAccess, Write: func(ref block.Ref, data []byte) error {
		if err := c.download.requireAccess(); err != nil {
			return err
		}
		c.download.isWriting.Store(true)
		defer c.download.isWriting.Store(false)
		return write(ref, data)
	}})
	// The caller must receive all of the last block, so that its retry begins with the failed one and gets the reason.
	if err != nil && c.hasResponded {
		_ = http.NewResponseController(c.writer).Flush() // The response is aborted either way.
	}
	return err
}

func (h fileEndpoints) createPage(ctx context.Context, call *call) error {
	var request api.StagePageRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	page, err := h.files.StagePage(ctx, call.newFileRequest(), request.Blocks)
	return call.writeResult(api.StagePageResult{Page: page}, err)
}
