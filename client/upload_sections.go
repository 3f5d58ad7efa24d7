package client

import (
	"cmp"
	"context"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/flow"
)

const (
	maxSectionSize = 64 << 20
	// A section is hashed and then uploaded from the page cache, so a slow source is read once.
	parallelSectionCount = 3
)

// uploadSections uploads a file with fixed-size blocks while it hashes the rest. If the content
// is refused with api.CodeMissingBlocks, here or at its commit, the caller passes the list to RepeatUpload.
func (c *Client) uploadSections(ctx context.Context, namespace api.NamespaceID, save SaveRequest, chunking block.Chunking) (list block.List, _ Content, err error) {
	sectionSize := int64(min(maxSectionSize/chunking.BlockSize, block.PageLength) * chunking.BlockSize)
	transfer := c.startUpload(ctx, namespace, save.Source, save.OnProgress)
	defer func() { transfer.stop(err) }()
	sections := make([][]api.BlockClaim, (save.Size+sectionSize-1)/sectionSize)
	group, groupContext := errgroup.WithContext(flow.WithTransferSize(ctx, save.Size))
	group.SetLimit(parallelSectionCount)
	for index := range sections {
		offset := int64(index) * sectionSize
		refs, err := chunking.HashFile(groupContext, io.NewSectionReader(save.Source, offset, sectionSize), min(sectionSize, save.Size-offset))
		if err != nil {
			return nil, Content{}, cmp.Or(group.Wait(), err)
		}
		list = append(list, refs...)
		group.Go(func() (err error) {
			sections[index], err = transfer.uploadPage(groupContext, refs, offset, nil)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, Content{}, err
	}
	claims := slices.Concat(sections...)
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
