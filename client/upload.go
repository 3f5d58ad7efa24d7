package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bufferpool"
)

const (
	// SingleRequestSize is the largest file that Save sends in one request.
	SingleRequestSize = 1 << 20

	batchSize          = 4 << 20
	parallelBatchCount = 12
	// An interrupted upload repeats the checkpoints in flight. They overlap, so that the link does not idle between them.
	parallelCheckpointCount = 3
	checkpointSize          = 64 << 20
	parallelPageCount       = 4
	// Garbage collection can remove uploaded blocks before their commit, which then uploads them again.
	maxUploadRounds = 8
)

// Content is an uploaded file in the form that api.Operation takes.
type Content struct {
	Blocks []api.BlockClaim
	Pages  []block.Hash
}

// SaveRequest describes a new revision of one file.
type SaveRequest struct {
	Path string
	// BaseRevision is the revision that was edited, or 0 to create the file.
	BaseRevision api.Seq
	// HistoryID is the history to which BaseRevision belongs. It may be empty.
	HistoryID  string
	Attributes api.Attributes
	// Source must hold Size bytes that do not change during the call.
	Source io.ReaderAt
	Size   int64
	// IdempotencyKey is generated if it is empty.
	IdempotencyKey string
	// OnProgress, if set, is called concurrently with each count of bytes uploaded or skipped.
	OnProgress func(byteCount int64)
}

// Save uploads and commits one file. It sends only blocks that the namespace
// lacks, so repeating an interrupted call resumes the upload.
func (c *Client) Save(ctx context.Context, namespace api.NamespaceID, save SaveRequest) (api.FileResult, error) {
	if err := api.ValidatePath(save.Path); err != nil {
		return api.FileResult{}, err
	}
	chunking, err := c.GetChunking(ctx)
	if err != nil {
		return api.FileResult{}, err
	}
	commit := Commit{
		Operations:     []api.Operation{{Op: api.OpPut, Path: save.Path, BaseRevision: save.BaseRevision, Attributes: save.Attributes}},
		HistoryID:      save.HistoryID,
		IdempotencyKey: cmp.Or(save.IdempotencyKey, NewIdempotencyKey()),
	}
	saveFile := c.saveLargeFile
	if save.Size <= SingleRequestSize && save.Size <= int64(chunking.BlockSize)*block.PageLength/2 {
		saveFile = c.saveSmallFile
	}
	result, err := saveFile(ctx, namespace, save, chunking, commit)
	if err != nil {
		return api.FileResult{}, err
	}
	return result.Files[0], nil
}

// WriteFile is Save for content in memory.
func (c *Client) WriteFile(ctx context.Context, namespace api.NamespaceID, path string, baseRevision api.Seq, content []byte) (api.FileResult, error) {
	return c.Save(ctx, namespace, SaveRequest{Path: path, BaseRevision: baseRevision, Source: bytes.NewReader(content), Size: int64(len(content))})
}

func (c *Client) saveSmallFile(ctx context.Context, namespace api.NamespaceID, save SaveRequest, chunking block.Chunking, commit Commit) (result api.CommitResult, err error) {
	data := make([]byte, save.Size)
	if err := readFullAt(save.Source, data, 0); err != nil {
		return result, err
	}
	if commit.Blocks, err = chunking.SplitBytes(data); err != nil {
		return result, err
	}
	for _, frame := range commit.Blocks {
		commit.Operations[0].Blocks = append(commit.Operations[0].Blocks, api.BlockClaim{Ref: frame.Ref})
	}
	return c.Commit(ctx, namespace, commit)
}

func (c *Client) saveLargeFile(ctx context.Context, namespace api.NamespaceID, save SaveRequest, chunking block.Chunking, commit Commit) (result api.CommitResult, err error) {
	list, err := chunking.HashFile(ctx, save.Source, save.Size)
	if err != nil {
		return result, err
	}
	err = retryMissingBlocks(func(reportedHashes []block.Hash) error {
		content, err := c.RepeatUpload(ctx, namespace, list, save.Source, save.OnProgress, reportedHashes)
		if err != nil {
			return err
		}
		save.OnProgress = nil
		commit.Operations[0].Blocks, commit.Operations[0].Pages = content.Blocks, content.Pages
		result, err = c.Commit(ctx, namespace, commit)
		return err
	})
	return result, err
}

// retryMissingBlocks repeats upload with every hash that the server has reported as missing.
func retryMissingBlocks(upload func(reportedHashes []block.Hash) error) error {
	var reportedHashes []block.Hash
	for round := 1; ; round++ {
		err := upload(reportedHashes)
		problem, isProblem := errors.AsType[*api.Problem](err)
		if !isProblem || problem.Code != api.CodeMissingBlocks || round == maxUploadRounds {
			return err
		}
		reportedHashes = append(reportedHashes, problem.MissingBlocks...)
	}
}

// UploadContent uploads the blocks of list that the namespace lacks, in parallel
// and in bounded memory, and stages pages for a long list. source holds the
// file's bytes; if they no longer match list, the error has api.CodeInvalidBlock.
// If the commit then fails with api.CodeMissingBlocks, call RepeatUpload.
func (c *Client) UploadContent(ctx context.Context, namespace api.NamespaceID, list block.List, source io.ReaderAt, onProgress func(byteCount int64)) (Content, error) {
	return c.RepeatUpload(ctx, namespace, list, source, onProgress, nil)
}

// RepeatUpload is UploadContent that also sends forcedHashes, the MissingBlocks of
// a refused commit. The namespace may reference a block whose copies are all corrupt.
func (c *Client) RepeatUpload(ctx context.Context, namespace api.NamespaceID, list block.List, source io.ReaderAt, onProgress func(byteCount int64), forcedHashes []block.Hash) (Content, error) {
	if onProgress == nil {
		onProgress = func(int64) {}
	}
	transfer := upload{client: c, namespace: namespace, source: source, onProgress: onProgress, slots: semaphore.NewWeighted(parallelBatchCount)}
	if len(list) <= block.PageLength {
		claims, err := transfer.uploadPage(ctx, list, 0, forcedHashes)
		return Content{Blocks: claims}, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelPageCount)
	var nextOffset int64
	for page := range list.Pages() {
		offset := nextOffset
		nextOffset += page.Size()
		group.Go(func() error {
			return retryMissingBlocks(func(reportedHashes []block.Hash) error {
				claims, err := transfer.uploadPage(ctx, page, offset, slices.Concat(forcedHashes, reportedHashes))
				if err == nil {
					_, err = c.StagePage(ctx, namespace, claims)
				}
				return err
			})
		})
	}
	return Content{Pages: list.PageHashes()}, group.Wait()
}

// upload is the state of one UploadContent call.
type upload struct {
	client     *Client
	namespace  api.NamespaceID
	source     io.ReaderAt
	onProgress func(byteCount int64)
	slots      *semaphore.Weighted
}

// uploadPage uploads the page that starts at offset in the source. A page of
// large blocks stages checkpoints, so that a later call finds their blocks.
func (u *upload) uploadPage(ctx context.Context, page block.List, offset int64, forcedHashes []block.Hash) ([]api.BlockClaim, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelCheckpointCount)
	claims, nextIndex, nextOffset := make([]api.BlockClaim, len(page)), 0, offset
	for checkpoint := range splitBySize(page, checkpointSize) {
		index, offset := nextIndex, nextOffset
		nextIndex, nextOffset = index+len(checkpoint), offset+checkpoint.Size()
		group.Go(func() error {
			checkpointClaims, err := u.uploadMissingBlocks(ctx, checkpoint, offset, forcedHashes)
			if err == nil && len(checkpoint) < len(page) {
				_, err = u.client.StagePage(ctx, u.namespace, checkpointClaims)
			}
			copy(claims[index:], checkpointClaims)
			return err
		})
	}
	return claims, group.Wait()
}

func (u *upload) uploadMissingBlocks(ctx context.Context, refs block.List, offset int64, forcedHashes []block.Hash) ([]api.BlockClaim, error) {
	missingHashes, err := u.client.FindMissingBlocks(ctx, u.namespace, refs)
	if err != nil {
		return nil, err
	}
	missing := make(map[block.Hash]*missingBlock, len(missingHashes))
	for _, hash := range slices.Concat(missingHashes, forcedHashes) {
		missing[hash] = nil
	}
	var distinctRefs block.List
	for _, ref := range refs {
		if located, isMissing := missing[ref.Hash]; isMissing && located == nil {
			missing[ref.Hash], distinctRefs = &missingBlock{offset: offset}, append(distinctRefs, ref)
		}
		offset += int64(ref.Size)
	}
	u.onProgress(refs.Size() - distinctRefs.Size())

	group, ctx := errgroup.WithContext(ctx)
	for batch := range splitBySize(distinctRefs, batchSize) {
		group.Go(func() error { return u.uploadBatch(ctx, batch, missing) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	claims := make([]api.BlockClaim, len(refs))
	for index, ref := range refs {
		claims[index].Ref = ref
		if uploaded := missing[ref.Hash]; uploaded != nil {
			claims[index].Token = uploaded.token
		}
	}
	return claims, nil
}

type missingBlock struct {
	offset int64
	token  string
}

// uploadBatch uploads batch in one request and stores the tokens in missing.
func (u *upload) uploadBatch(ctx context.Context, batch block.List, missing map[block.Hash]*missingBlock) error {
	if err := u.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.slots.Release(1)
	buffer := bufferpool.Get(int(batch.Size()))
	blocks, unused := make([]block.Block, len(batch)), buffer
	for index, ref := range batch {
		blocks[index], unused = block.Block{Ref: ref, Data: unused[:ref.Size]}, unused[ref.Size:]
		if err := readFullAt(u.source, blocks[index].Data, missing[ref.Hash].offset); err != nil {
			return err
		}
	}
	tokens, err := u.client.UploadBlocks(ctx, u.namespace, blocks)
	if err != nil {
		return err
	}
	bufferpool.Put(buffer)
	for index, ref := range batch {
		missing[ref.Hash].token = tokens[index]
	}
	u.onProgress(batch.Size())
	return nil
}

func readFullAt(source io.ReaderAt, buffer []byte, offset int64) error {
	if count, err := source.ReadAt(buffer, offset); count < len(buffer) {
		return fmt.Errorf("read %d bytes at offset %d: %w", len(buffer), offset, err)
	}
	return nil
}

// splitBySize yields consecutive parts of list. Each ends when it reaches targetSize bytes or block.PageLength blocks.
func splitBySize(list block.List, targetSize int64) iter.Seq[block.List] {
	return func(yield func(block.List) bool) {
		start, size := 0, int64(0)
		for index, ref := range list {
			size += int64(ref.Size)
			if end := index + 1; size >= targetSize || end-start == block.PageLength || end == len(list) {
				if !yield(list[start:end]) {
					return
				}
				start, size = end, 0
			}
		}
	}
}
