package shard

import (
	"context"
	"errors"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/retry"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// Commands for a whole shard use these namespace IDs to select their admission queue, so that purges cannot fill that of GC.
	gcQueue    = 0
	purgeQueue = 1
	auditQueue = 2

	expiryRetryDelay = 50 * time.Millisecond
)

// BlockUse is a revision that contains a block.
type BlockUse struct {
	Namespace     api.NamespaceID
	NamespaceName string
	// Path is the file's path as of Revision.
	Path     string
	FileID   api.FileID
	Revision api.Seq
	Hash     block.Hash
}

// RaiseFence sets the GC fence of shard to at least epoch. Every command that
// makes a namespace reference a block is checked against the fence.
func (c *Client) RaiseFence(ctx context.Context, shard int, epoch uint64) error {
	action := &journalpb.Command_RaiseFence{RaiseFence: &journalpb.RaiseFence{Epoch: epoch}}
	_, err := c.executeWithCoverage(ctx, shard, &journalpb.Command{Action: action})
	return err
}

// executeUntilAdmitted repeats an idempotent command while its admission queue is full.
func (c *Client) executeUntilAdmitted(ctx context.Context, shard int, command *journalpb.Command) (result *journalpb.Result, err error) {
	// A full queue gives rpc.Unavailable if the outcome of an earlier attempt is unknown.
	isRetryable := func(err error) bool {
		return api.GetCode(err) == api.CodeOverloaded || rpc.IsUnavailable(err) && !errors.Is(err, errStaleRoutes)
	}
	err = retry.Do(ctx, expiryRetryDelay, isRetryable, func() (err error) {
		result, err = c.executeInShard(ctx, shard, command)
		return err
	})
	return result, err
}

// FinishPurges erases the revisions of the purged files of shard and releases their blocks, in commands of bounded cost.
func (c *Client) FinishPurges(ctx context.Context, shard int) error {
	return c.expirePagesInQueue(ctx, shard, purgeQueue, time.Unix(0, 0)) // The staging time of a released page.
}

// FinishNamespacePurges is FinishPurges in the shard that holds namespace.
func (c *Client) FinishNamespacePurges(ctx context.Context, namespace api.NamespaceID) error {
	return c.CoverShards(ctx, func(ctx context.Context, routes routing.Table) error {
		return c.FinishPurges(ctx, routes.FindShard(uint64(namespace)))
	})
}

// ExpirePages finishes the purges of shard, and removes the pages that no revision uses and that
// were last staged at or before cutoff.
func (c *Client) ExpirePages(ctx context.Context, shard int, cutoff time.Time) error {
	return c.expirePagesInQueue(ctx, shard, gcQueue, cutoff)
}

func (c *Client) expirePagesInQueue(ctx context.Context, shard int, queue uint64, cutoff time.Time) error {
	action := &journalpb.Command_ExpirePages{ExpirePages: &journalpb.ExpirePages{BeforeUnixNano: clampToUnixNano(cutoff)}}
	for {
		result, err := c.executeWithCoverage(ctx, shard, &journalpb.Command{Namespace: queue, Action: action})
		if err != nil || !result.HasMore {
			return err
		}
	}
}

// ListReferences returns at most limit of the distinct blocks that revisions and
// staged pages of shard reference, in hash order from startHash through lastHash. It
// gives api.CodeInvalidState if the fence of the snapshot is below minFence.
func (c *Client) ListReferences(ctx context.Context, shard int, minFence uint64, startHash, lastHash block.Hash, limit int) (blocks block.List, hasMore bool, err error) {
	answer, err := c.queryWithCoverage(ctx, shard, &journalpb.Query{
		Type: journalpb.Query_LIST_REFERENCES, MinFence: minFence, Hashes: journalpb.PackHashes([]block.Hash{startHash, lastHash}), Limit: clampToUint32(limit),
	})
	if err != nil {
		return nil, false, err
	}
	blocks, err = block.UnpackList(answer.Blocks)
	return blocks, answer.HasMore, err
}

// FindRevisions returns at most limit uses of hashes by unpurged revisions in
// shard. It scans every revision of the namespaces that reference them, in queries of bounded cost.
func (c *Client) FindRevisions(ctx context.Context, shard int, hashes []block.Hash, limit int) ([]BlockUse, error) {
	var uses []*journalpb.BlockUse
	for pageToken, hasMore := "", true; hasMore; hasMore = pageToken != "" {
		answer, err := c.queryWithCoverage(ctx, shard, &journalpb.Query{
			Type: journalpb.Query_FIND_REVISIONS, Hashes: journalpb.PackHashes(hashes), Limit: clampToUint32(limit - len(uses)), PageToken: pageToken,
		})
		if err != nil {
			return nil, err
		}
		uses, pageToken = append(uses, answer.BlockUses...), answer.NextPageToken
	}
	return convertAll(uses, func(compact *journalpb.BlockUse) BlockUse {
		use := BlockUse{
			Namespace:     api.NamespaceID(compact.Namespace),
			NamespaceName: compact.NamespaceName,
			Path:          compact.Path,
			FileID:        api.FileID(compact.FileId),
			Revision:      api.Seq(compact.Revision),
		}
		copy(use.Hash[:], compact.Hash)
		return use
	}), nil
}
