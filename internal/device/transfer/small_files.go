package transfer

import (
	"context"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
)

const (
	// A longer batch is part of a bulk upload, whose blocks must not wait for their turn to commit.
	maxAttachedFileCount  = 16
	maxAttachedBlockCount = 256
	// Sending up to maxUnqueriedSize costs less than the round trip that asks whether the server has it.
	maxUnqueriedSize = 64 << 10
)

// SmallFile is a file whose content is in memory.
type SmallFile struct {
	Blocks []block.Block
	// BaseBlocks, which may be empty, are those of a revision that the namespace has.
	BaseBlocks block.List

	// Claims and AttachedBlocks are the results of SendSmallFiles, for the commit of the file.
	Claims         []api.BlockClaim
	AttachedBlocks []block.Block
}

// SmallFileOptions says how SendSmallFiles may send blocks.
type SmallFileOptions struct {
	MayAttachBlocks bool
	// IsForced uploads even blocks that the namespace references, because the server has lost their bytes.
	IsForced bool
}

// IsSmall reports whether a file of size bytes and blockCount blocks shares requests with other files.
func IsSmall(size int64, blockCount int) bool {
	return size <= maxSmallFileSize && blockCount <= block.PageLength
}

// SendSmallFiles prepares files for their commit, and returns the number of bytes that it has uploaded. A save of up
// to client.SingleRequestSize makes no request here, because its blocks travel with the commit. Sync and the benchmark share it.
func SendSmallFiles(ctx context.Context, server Server, namespace api.NamespaceID, files []*SmallFile, options SmallFileOptions) (int64, error) {
	var blocks []block.Block
	var size int64
	for _, file := range files {
		file.Claims, file.AttachedBlocks = nil, nil
		for _, current := range file.Blocks {
			file.Claims = append(file.Claims, api.BlockClaim{Ref: current.Ref})
			if options.IsForced || !slices.Contains(file.BaseBlocks, current.Ref) {
				file.AttachedBlocks, size = append(file.AttachedBlocks, current), size+int64(current.Size)
			}
		}
		blocks = append(blocks, file.AttachedBlocks...)
	}
	if options.MayAttachBlocks && size <= client.SingleRequestSize && len(files) <= maxAttachedFileCount && len(blocks) <= maxAttachedBlockCount {
		return 0, nil
	}
	tokens, byteCount, err := uploadMissingBlocks(ctx, server, namespace, blocks, options.IsForced)
	for _, file := range files {
		file.AttachedBlocks = nil
		for index := range file.Claims {
			file.Claims[index].Token = tokens[file.Claims[index].Hash]
		}
	}
	return byteCount, err
}

// uploadMissingBlocks returns the upload token of each block that it sends.
func uploadMissingBlocks(ctx context.Context, server Server, namespace api.NamespaceID, blocks []block.Block, isForced bool) (tokens map[block.Hash]string, byteCount int64, err error) {
	tokens = make(map[block.Hash]string, len(blocks))
	var refs block.List
	blocks = slices.DeleteFunc(blocks, func(candidate block.Block) bool {
		_, isDuplicate := tokens[candidate.Hash]
		if !isDuplicate {
			tokens[candidate.Hash], refs = "", append(refs, candidate.Ref)
		}
		return isDuplicate
	})
	if !isForced && refs.Size() > maxUnqueriedSize {
		missingHashes, err := server.FindMissingBlocks(ctx, namespace, refs)
		if err != nil {
			return nil, 0, err
		}
		isMissing := make(map[block.Hash]bool, len(missingHashes))
		for _, hash := range missingHashes {
			isMissing[hash] = true
		}
		blocks = slices.DeleteFunc(blocks, func(candidate block.Block) bool { return !isMissing[candidate.Hash] })
	}
	if len(blocks) == 0 {
		return nil, 0, nil
	}
	uploadTokens, err := server.UploadBlocks(ctx, namespace, blocks)
	if err != nil {
		return nil, 0, err
	}
	for index, uploaded := range blocks {
		tokens[uploaded.Hash], byteCount = uploadTokens[index], byteCount+int64(uploaded.Size)
	}
	return tokens, byteCount, nil
}
