package client

import (
	"bytes"
	"context"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/companions"
)

const (
	// A batch of a copy ends with the file that reaches copyBatchSize bytes.
	copyBatchSize         = 4 << 20
	parallelCopyFileCount = 8
)

// commitSteps commits the steps in order and in batches, which keep a database with its log.
// Their paths are relative to parentID, or to the root if it is 0.
func (t *treeCopy) commitSteps(ctx context.Context, parentID api.FileID) error {
	start, size, minEnd, groupEnds := 0, int64(0), 0, findGroupEnds(t.steps)
	for index := range t.steps {
		step := &t.steps[index]
		if step.operation.ParentID = parentID; step.operation.Op == api.OpPut {
			size += step.source.Size
		}
		minEnd = max(minEnd, groupEnds[companions.GetPrimaryPath(step.operation.Path)])
		if end := index + 1; end >= minEnd && (size >= copyBatchSize || end-start >= treeBatchLength) || end == len(t.steps) {
			if err := t.commitBatch(ctx, t.steps[start:end]); err != nil {
				return fmt.Errorf("copy stopped after %d of %d entries: %w", start, len(t.steps), err)
			}
			start, size = end, 0
			reportTreeProgress(ctx, end, len(t.steps))
		}
	}
	return nil
}

// commitBatch splits steps in half if they exceed a limit of one request.
func (t *treeCopy) commitBatch(ctx context.Context, steps []copyStep) error {
	commit, err := t.prepareCommit(ctx, steps)
	if err == nil {
		commit.KeepLogs = t.ownedSeq != 0 // The steps include the logs, possibly in another commit.
		err = t.commit(ctx, commit)
	}
	if api.GetCode(err) != api.CodeTooLarge || len(steps) == 1 {
		return err
	}
	if err := t.commitBatch(ctx, steps[:len(steps)/2]); err != nil {
		return err
	}
	return t.commitBatch(ctx, steps[len(steps)/2:])
}

func (t *treeCopy) commit(ctx context.Context, commit Commit) error {
	result, err := t.client.Commit(ctx, t.destination.Namespace, commit)
	if err == nil {
		t.result.Revision = result.Seq
		t.result.OperationCount += len(commit.Operations)
	}
	return err
}

// prepareCommit uploads the large files of steps. It fetches all small ones in one request, and attaches them to the commit.
func (t *treeCopy) prepareCommit(ctx context.Context, steps []copyStep) (Commit, error) {
	commit, smallLists := Commit{Operations: make([]api.Operation, len(steps))}, make([]block.List, len(steps))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelCopyFileCount)
	for index, step := range steps {
		if commit.Operations[index] = step.operation; step.operation.Op != api.OpPut {
			continue
		}
		group.Go(func() error {
			list, err := t.client.GetBlockList(groupContext, t.source.Namespace, step.source)
			if err != nil || step.source.Size <= SingleRequestSize && len(list) <= block.PageLength {
				smallLists[index] = list
				return err
			}
			content, err := t.transferContent(groupContext, step.source, list)
			commit.Operations[index].Blocks, commit.Operations[index].Pages = content.Blocks, content.Pages
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return commit, err
	}
	var refs block.List
	for index, list := range smallLists {
		for _, ref := range list {
			commit.Operations[index].Blocks = append(commit.Operations[index].Blocks, api.BlockClaim{Ref: ref})
		}
		refs = append(refs, list...)
	}
	commit.Blocks = make([]block.Block, len(refs))
	return commit, t.client.FetchBlocks(ctx, t.source.Namespace, refs, func(index int, data []byte) error {
		commit.Blocks[index] = block.Block{Ref: refs[index], Data: bytes.Clone(data)}
		return nil
	})
}

// transferContent uploads a file of the source namespace to the destination, through a temporary file.
func (t *treeCopy) transferContent(ctx context.Context, file api.FileInfo, list block.List) (Content, error) {
	spool, err := os.CreateTemp("", "tessera-copy-*")
	if err != nil {
		return Content{}, err
	}
	defer os.Remove(spool.Name())
	defer spool.Close()
	file.Blocks = list
	if err := t.client.Download(ctx, t.source.Namespace, file, spool); err != nil {
		return Content{}, err
	}
	return t.client.UploadContent(ctx, t.destination.Namespace, list, spool, nil)
}
