package gateway

import (
	"context"
	"net/http"
	"strconv"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/chain"
	"github.com/tessera-drive/tessera/internal/shard"
)

// maxFramesBytes is the length of the longest valid sequence of block frames.
const maxFramesBytes = api.MaxBlockBytesPerBatch + api.MaxBlocksPerRequest*block.PackedRefSize

func init() {
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/blocks", handle: (*Gateway).uploadBlocks})
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/blocks/missing", handle: (*Gateway).findMissingBlocks})
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/blocks/fetch", handle: (*Gateway).fetchBlocks})
	registerEndpoint(endpoint{pattern: "POST " + namespacePath + "/pages", handle: (*Gateway).createPage})
}

// parseBlockFrames verifies the frames of api.MediaTypeBlocks. The blocks alias frames.
func parseBlockFrames(frames []byte) ([]chain.Block, error) {
	var blocks []chain.Block
	for totalSize := int64(0); len(frames) > 0; {
		if len(frames) < block.PackedRefSize {
			return nil, api.NewProblem(api.CodeInvalidBlock, "header of frame %d ends after %d of %d bytes", len(blocks), len(frames), block.PackedRefSize)
		}
		ref, data := block.UnpackRef(frames), frames[block.PackedRefSize:]
		if err := validateRef(ref); err != nil {
			return nil, err
		}
		totalSize += int64(ref.Size)
		if err := checkBatchLimits(len(blocks)+1, totalSize); err != nil {
			return nil, err
		}
		if len(data) < int(ref.Size) {
			return nil, api.NewProblem(api.CodeInvalidBlock, "block %s ends after %d of %d bytes", ref.Hash, len(data), ref.Size)
		}
		received := chain.NewBlock(data[:ref.Size:ref.Size])
		if received.Hash != ref.Hash {
			return nil, api.NewProblem(api.CodeInvalidBlock, "block declared as %s (%d bytes) has hash %s", ref.Hash, ref.Size, received.Hash)
		}
		blocks, frames = append(blocks, received), data[ref.Size:]
	}
	return blocks, nil
}

func validateRef(ref block.Ref) error {
	if err := ref.Validate(); err != nil {
		return api.NewProblem(api.CodeInvalidBlock, "%v", err)
	}
	return nil
}

func checkBatchLimits(blockCount int, totalSize int64) error {
	if blockCount > api.MaxBlocksPerRequest {
		return api.NewProblem(api.CodeTooLarge, "the request has more than %d blocks", api.MaxBlocksPerRequest)
	}
	if totalSize > api.MaxBlockBytesPerBatch {
		return api.NewProblem(api.CodeTooLarge, "the request's blocks have more than %d bytes", api.MaxBlockBytesPerBatch)
	}
	return nil
}

func getRef(stored chain.Block) block.Ref {
	return block.Ref{Hash: stored.Hash, Size: uint32(len(stored.Data))}
}

// writeBlocks stores three durable copies of blocks and returns their lowest GC epoch.
func (g *Gateway) writeBlocks(ctx context.Context, call *call, blocks []chain.Block) (uint64, error) {
	epoch, err := g.blocks.Write(ctx, blocks)
	if err != nil {
		return 0, err
	}
	size := 0
	for _, written := range blocks {
		size += len(written.Data)
	}
	g.metrics.uploadedBytes.Add(float64(size))
	call.watchdog.recordProgress()
	return epoch, nil
}

func (g *Gateway) uploadBlocks(ctx context.Context, call *call) error {
	if err := g.requireEditor(ctx, call.scope); err != nil {
		return err
	}
	if _, err := matchContentType(call.request.Header, api.MediaTypeBlocks); err != nil {
		return err
	}
	frames, err := call.readBody(maxFramesBytes)
	if err != nil {
		return err
	}
	blocks, err := parseBlockFrames(frames)
	if err != nil {
		return err
	}
	if _, err := g.writeBlocks(ctx, call, blocks); err != nil {
		return err
	}
	signer := newTokenSigner(g.control.Map().UploadTokenKey, call.identity.User)
	result := api.UploadResult{Tokens: make([]string, len(blocks))}
	for index, written := range blocks {
		result.Tokens[index] = signer.signRef(getRef(written))
	}
	return call.writeJSON(http.StatusOK, result)
}

func (c *call) readBlockQuery() (block.List, error) {
	var query api.BlockQuery
	if err := c.readJSON(&query); err != nil {
		return nil, err
	}
	for _, ref := range query.Blocks {
		if err := validateRef(ref); err != nil {
			return nil, err
		}
	}
	return query.Blocks, checkBatchLimits(len(query.Blocks), 0)
}

func (g *Gateway) findMissingBlocks(ctx context.Context, call *call) error {
	refs, err := call.readBlockQuery()
	if err != nil {
		return err
	}
	missing, err := g.shards.FindMissingBlocks(ctx, call.scope, refs)
	return call.writeResult(api.MissingBlocks{Missing: append([]block.Hash{}, missing...)}, err)
}

// checkBlocksAreReferenced authorizes a read by hash. A hash is not a credential: the namespace must reference every block.
func (g *Gateway) checkBlocksAreReferenced(ctx context.Context, scope shard.Scope, refs block.List) error {
	missing, err := g.shards.FindMissingBlocks(ctx, scope, refs)
	if err != nil || len(missing) == 0 {
		return err
	}
	problem := api.NewProblem(api.CodeNotFound, "namespace %s does not reference %d of the blocks, such as %s", scope.Namespace, len(missing), missing[0])
	problem.MissingBlocks = missing
	return problem
}

func (g *Gateway) fetchBlocks(ctx context.Context, call *call) error {
	refs, err := call.readBlockQuery()
	if err != nil {
		return err
	}
	if err := checkBatchLimits(len(refs), refs.Size()); err != nil {
		return err
	}
	checkAccess := func(ctx context.Context) error { return g.checkBlocksAreReferenced(ctx, call.scope, refs) }
	if err := checkAccess(ctx); err != nil {
		return err
	}
	header := make([]byte, 0, block.PackedRefSize)
	sender := g.newBlockSender(ctx, call, checkAccess, func(ref block.Ref, data []byte) error {
		if !call.hasResponded {
			call.hasResponded = true
			call.writer.Header().Set("Content-Type", api.MediaTypeBlocks)
			call.writer.Header().Set("Content-Length", strconv.FormatInt(refs.Size()+int64(len(refs))*block.PackedRefSize, 10))
		}
		_, _ = call.writer.Write(ref.AppendPacked(header)) // An error repeats in the next write.
		_, err := call.writer.Write(data)
		return err
	})
	defer sender.close()
	for _, ref := range refs {
		if err := sender.addBlock(ref); err != nil {
			return err
		}
	}
	return sender.sendRemaining()
}

func (g *Gateway) createPage(ctx context.Context, call *call) error {
	var request api.StagePageRequest
	if err := call.readJSON(&request); err != nil {
		return err
	}
	if count := len(request.Blocks); count == 0 || count > block.PageLength {
		return api.NewProblem(api.CodeInvalidRequest, "page has %d blocks, expected 1 to %d", count, block.PageLength)
	}
	proofs := g.newProofSet(call)
	if err := proofs.addClaims(request.Blocks); err != nil {
		return err
	}
	refs := make(block.List, len(request.Blocks))
	for index, claim := range request.Blocks {
		refs[index] = claim.Ref
	}
	page, err := g.stagePage(ctx, call, refs, proofs.isProven)
	return call.writeResult(api.StagePageResult{Page: page}, err)
}
