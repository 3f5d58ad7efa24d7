package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/base/readat"
)

const (
	// SingleRequestSize is the largest file that Save sends in one request.
	SingleRequestSize = 1 << 20

	batchSize = 4 << 20
	// A batch takes a round trip and three fsyncs, so 12 at a time limited an upload to about 350 MB/s; see journal/drive.md.
	parallelBatchCount = 24
	parallelFetchCount = 12
	parallelPageCount  = 4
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
	// CheckSource, if set, is called after the upload and before the commit. Its error prevents the commit.
	CheckSource func() error
	// IdempotencyKey is generated if it is empty.
	IdempotencyKey string
	// KeepLogs states that the logs beside Path belong to Source. Otherwise a changed database conflicts with them; see api.CommitRequest.
	KeepLogs bool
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
		KeepLogs:       save.KeepLogs,
	}
	saveFile := c.saveLargeFile
	if save.CheckSource == nil && save.Size <= SingleRequestSize && save.Size <= int64(chunking.BlockSize)*block.PageLength/2 {
		saveFile = c.saveSmallFile
	}
	result, err := saveFile(ctx, namespace, save, chunking, commit)
	if api.GetCode(err) == api.CodeTooLarge && save.Size <= SingleRequestSize {
		result, err = c.saveLargeFile(ctx, namespace, save, chunking, commit) // Its requests adapt to a proxy's limit.
	}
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
	if err := readat.ReadFull(save.Source, data, 0); err != nil {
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
	ctx = WithAnnouncements(ctx, save.Path)
	var list block.List
	if save.BaseRevision != 0 || chunking.Chunker != block.Fixed || save.Size <= maxSectionSize {
		if list, err = c.hashRevision(ctx, namespace, save, chunking); err != nil {
			return result, err
		}
	}
	err = retryMissingBlocks(func(reportedHashes []block.Hash) (err error) {
		var content Content
		if list == nil && save.Size > 0 {
			list, content, err = c.uploadSections(ctx, namespace, save, chunking)
		} else {
			content, err = c.RepeatUpload(ctx, namespace, list, save.Source, save.OnProgress, reportedHashes)
		}
		if err == nil && save.CheckSource != nil {
			err = save.CheckSource()
		}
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
func (c *Client) RepeatUpload(ctx context.Context, namespace api.NamespaceID, list block.List, source io.ReaderAt, onProgress func(byteCount int64), forcedHashes []block.Hash) (_ Content, err error) {
	ctx = flow.WithTransferSize(ctx, list.Size())
	transfer := c.startUpload(ctx, namespace, onProgress)
	defer func() { transfer.stop(err) }()
	if len(list) <= block.PageLength {
		claims, err := transfer.uploadPage(ctx, list, pageSource{file: source}, forcedHashes)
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
				claims, err := transfer.uploadPage(ctx, page, pageSource{file: source, offset: offset}, slices.Concat(forcedHashes, reportedHashes))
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
	client         *Client
	namespace      api.NamespaceID
	onProgress     func(byteCount int64)
	slots          *semaphore.Weighted
	pending        *PendingUpload
	stopPublishing func(isFlushed bool)
}

// startUpload returns an upload that the caller must stop.
func (c *Client) startUpload(ctx context.Context, namespace api.NamespaceID, onProgress func(byteCount int64)) *upload {
	if onProgress == nil {
		onProgress = func(int64) {}
	}
	started := &upload{client: c, namespace: namespace, onProgress: onProgress, slots: semaphore.NewWeighted(parallelBatchCount), pending: getPendingUpload(ctx)}
	started.stopPublishing = started.pending.StartPublishing(ctx, c, namespace)
	return started
}

// stop takes the result of the upload. After a change of the source, the next version of the file probably shares blocks.
func (u *upload) stop(err error) {
	_, isSourceError := errors.AsType[sourceError](err)
	u.stopPublishing(isSourceError)
}

// pageSource has the bytes of consecutive blocks that start at offset in file. If data holds them, file is not read.
type pageSource struct {
	file   io.ReaderAt
	offset int64
	data   []byte
}

// uploadPage uploads the missing blocks of refs.
func (u *upload) uploadPage(ctx context.Context, refs block.List, source pageSource, forcedHashes []block.Hash) ([]api.BlockClaim, error) {
	unsentRefs, requests := u.pending.listUnsent(refs)
	err := u.uploadMissing(ctx, refs, unsentRefs, source, forcedHashes)
	for _, ended := range requests {
		if err == nil {
			select {
			case <-ended:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
	}
	if err != nil {
		return nil, err
	}
	if len(requests) > 0 { // One of them may have failed.
		return u.uploadPage(ctx, refs, source, nil)
	}
	claims := make([]api.BlockClaim, len(refs))
	for index, ref := range refs {
		claims[index] = api.BlockClaim{Ref: ref, Token: u.pending.GetToken(ref)}
	}
	return claims, nil
}

// uploadMissing uploads the blocks of refs that are in forcedHashes, or in unsentRefs and not in the namespace.
func (u *upload) uploadMissing(ctx context.Context, refs, unsentRefs block.List, source pageSource, forcedHashes []block.Hash) (err error) {
	var missingHashes []block.Hash
	if len(unsentRefs) > 0 || len(refs) == 0 { // For an empty file, the request checks the caller's access.
		if missingHashes, err = u.client.FindMissingBlocks(ctx, u.namespace, unsentRefs); err != nil {
			return err
		}
	}
	isMissing, offsets := make(map[block.Hash]bool, len(missingHashes)), map[block.Hash]int64{}
	for _, hash := range slices.Concat(missingHashes, forcedHashes) {
		isMissing[hash] = true
	}
	var distinctRefs block.List
	offset := source.offset
	for _, ref := range refs {
		if isMissing[ref.Hash] {
			isMissing[ref.Hash], offsets[ref.Hash], distinctRefs = false, offset, append(distinctRefs, ref)
		}
		offset += int64(ref.Size)
	}
	u.onProgress(refs.Size() - distinctRefs.Size())

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelBatchCount)
	for batch := range distinctRefs.SplitBySize(batchSize) {
		group.Go(func() error { return u.uploadBatch(ctx, batch, source, offsets) })
	}
	return group.Wait()
}

// sourceError is a failure to read the file that is being uploaded.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

// uploadBatch uploads batch, whose blocks are at offsets in the file, in one request.
func (u *upload) uploadBatch(ctx context.Context, batch block.List, source pageSource, offsets map[block.Hash]int64) error {
	if err := u.slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer u.slots.Release(1)
	var buffer []byte
	if source.data == nil {
		buffer = bufferpool.Get(int(batch.Size()))
	}
	blocks, unused := make([]block.Block, len(batch)), buffer
	for index, ref := range batch {
		if source.data != nil {
			blocks[index] = block.Block{Ref: ref, Data: source.data[offsets[ref.Hash]-source.offset:][:ref.Size]}
			continue
		}
		blocks[index], unused = block.Block{Ref: ref, Data: unused[:ref.Size]}, unused[ref.Size:]
		if err := readat.ReadFull(source.file, blocks[index].Data, offsets[ref.Hash]); err != nil {
			return sourceError{err}
		}
	}
	tokens, err := u.client.UploadBlocks(ctx, u.namespace, blocks)
	if err != nil {
		return err
	}
	bufferpool.Put(buffer)
	uploaded := make([]api.AnnouncedBlock, len(batch))
	for index, ref := range batch {
		uploaded[index] = api.AnnouncedBlock{BlockClaim: api.BlockClaim{Ref: ref, Token: tokens[index]}, Offset: offsets[ref.Hash]}
	}
	u.pending.AddBlocks(uploaded)
	u.onProgress(batch.Size())
	return nil
}
