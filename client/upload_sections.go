package client

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/base/readat"
)

const (
	maxSectionSize = 8 << 20
	// Some of these sections are being hashed, or wait for the reply that says which blocks are missing.
	parallelSectionCount = 10
)

// uploadSections reads a file with fixed-size blocks once and in order, and hashes and uploads each section from memory. If
// the content is refused with api.CodeMissingBlocks, here or at its commit, the caller passes the list to RepeatUpload.
func (c *Client) uploadSections(ctx context.Context, namespace api.NamespaceID, save SaveRequest, chunking block.Chunking) (list block.List, _ Content, err error) {
	if err := chunking.Validate(); err != nil {
		return nil, Content{}, err
	}
	sectionSize := int64(min(maxSectionSize/chunking.BlockSize, block.PageLength) * chunking.BlockSize)
	transfer := c.startUpload(ctx, namespace, save.OnProgress)
	defer func() { transfer.stop(err) }()
	sections := make([][]api.BlockClaim, (save.Size+sectionSize-1)/sectionSize)
	group, groupContext := errgroup.WithContext(flow.WithTransferSize(ctx, save.Size))
	group.SetLimit(parallelSectionCount)
	for index := 0; index < len(sections) && groupContext.Err() == nil; index++ {
		offset := int64(index) * sectionSize
		data := bufferpool.Get(int(min(sectionSize, save.Size-offset)))
		if err := readat.ReadFull(save.Source, data, offset); err != nil {
			group.Go(func() error { return sourceError{err} })
			break
		}
		group.Go(func() (err error) {
			var refs block.List
			for part := range slices.Chunk(data, chunking.BlockSize) {
				refs = append(refs, block.New(part).Ref)
			}
			if sections[index], err = transfer.uploadPage(groupContext, refs, pageSource{offset: offset, data: data}, nil); err == nil {
				bufferpool.Put(data)
			}
			return err
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return nil, Content{}, err
	}
	claims := slices.Concat(sections...)
	for _, claim := range claims {
		list = append(list, claim.Ref)
	}
	if len(claims) <= block.PageLength {
		return list, Content{Blocks: claims}, nil
	}
	group, groupContext = errgroup.WithContext(ctx)
	group.SetLimit(parallelPageCount)
	for page := range slices.Chunk(claims, block.PageLength) {
		group.Go(func() error {
			_, err := c.StagePage(groupContext, namespace, page)
			return err
		})
	}
	return list, Content{Pages: list.PageHashes()}, group.Wait()
}
