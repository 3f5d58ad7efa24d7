package shard

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

const supersededFeature = "a purge of superseded versions"

// ErrNoContent tells that the block list of a version is purged or incomplete.
var ErrNoContent = errors.New("the block list of the version is purged or incomplete")

// ListSuperseded lists the versions at or beneath an entry that PurgeSuperseded would purge, each with the last path of
// its file and without its content. A page may be empty and still have a successor.
func (c *Client) ListSuperseded(ctx context.Context, scope Scope, selector Selector, before time.Time, pagination Pagination) (api.Listing, error) {
	if err := c.checkAdministrationVersion(supersededFeature); err != nil {
		return api.Listing{}, err
	}
	query := selector.newQuery(journalpb.Query_LIST_SUPERSEDED)
	query.TimeUnixNano = clampToUnixNano(before)
	return c.queryListing(ctx, scope, query, pagination)
}

// ListLastVersionBlocks yields, in parts, the block list of the version of fileID that PurgeSuperseded keeps. It yields
// nothing for a file without one, and ErrNoContent if the shard lacks that list. It requires api.VerificationClusterVersion.
func (c *Client) ListLastVersionBlocks(ctx context.Context, scope Scope, fileID api.FileID) iter.Seq2[block.List, error] {
	return func(yield func(block.List, error) bool) {
		for revision, offset := uint64(0), uint64(0); ; {
			query := &journalpb.Query{Type: journalpb.Query_LIST_LAST_VERSION_BLOCKS, FileId: uint64(fileID), Seq: revision, Offset: offset}
			answer, err := c.queryNamespace(ctx, scope, query)
			var refs block.List
			if api.GetCode(err) == api.CodePurged {
				err = ErrNoContent
			} else if err == nil {
				refs, err = block.UnpackList(answer.Blocks)
			}
			if !yield(refs, err) || err != nil || !answer.HasMore {
				return
			}
			revision, offset = answer.Seq, offset+uint64(refs.Size())
		}
	}
}

// PurgeSuperseded requires Scope.IsAdministrator. The caller then calls FinishNamespacePurges. It skips the versions
// of keptFiles. A retry with other keptFiles gets the recorded result.
func (c *Client) PurgeSuperseded(ctx context.Context, scope Scope, versions []api.Version, before time.Time, keptFiles ...api.FileID) (api.PurgeSupersededResult, error) {
	if err := c.checkAdministrationVersion(supersededFeature); err != nil {
		return api.PurgeSupersededResult{}, err
	}
	purge := encodeSupersededPurge(versions, before)
	command, err := newSupersededCommand(scope, purge)
	if err != nil {
		return api.PurgeSupersededResult{}, err
	}
	purge.Versions = slices.DeleteFunc(purge.Versions, func(version *journalpb.SupersededVersion) bool {
		return slices.Contains(keptFiles, api.FileID(version.FileId))
	})
	result, err := c.executeInNamespace(ctx, command)
	return decodeSupersededResult(result), err
}

// FindRecordedSupersededPurge returns the result of an earlier PurgeSuperseded with these arguments. It changes nothing.
func (c *Client) FindRecordedSupersededPurge(ctx context.Context, scope Scope, versions []api.Version, before time.Time) (result api.PurgeSupersededResult, isFound bool, err error) {
	command, err := newSupersededCommand(scope, encodeSupersededPurge(versions, before))
	if err != nil {
		return result, false, err
	}
	command.Action = &journalpb.Command_Purge{Purge: &journalpb.Purge{}} // The preview of this action only looks up the key and the digest.
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_PREVIEW_COMMIT, Command: command})
	return decodeSupersededResult(answer.GetRecordedResult()), answer.GetRecordedResult() != nil, err
}

func encodeSupersededPurge(versions []api.Version, before time.Time) *journalpb.PurgeSuperseded {
	return &journalpb.PurgeSuperseded{BeforeUnixNano: clampToUnixNano(before), Versions: convertAll(versions, func(version api.Version) *journalpb.SupersededVersion {
		return &journalpb.SupersededVersion{FileId: uint64(version.FileID), Revision: uint64(version.Revision)}
	})}
}

func decodeSupersededResult(result *journalpb.Result) api.PurgeSupersededResult {
	purged := make([]api.Version, len(result.GetFileIds()))
	for index := range purged {
		purged[index] = api.Version{FileID: api.FileID(result.FileIds[index]), Revision: api.Seq(result.Revisions[index])}
	}
	return api.PurgeSupersededResult{Purged: purged, HasMore: result.GetHasMore()}
}

func newSupersededCommand(scope Scope, purge *journalpb.PurgeSuperseded) (*journalpb.Command, error) {
	encoded, err := purge.MarshalVT()
	command := scope.newCommand(scope.IdempotencyKey)
	command.RequestDigest, command.Action = computeRequestDigest(append([]byte("superseded:"), encoded...)), &journalpb.Command_PurgeSuperseded{PurgeSuperseded: purge}
	return command, err
}

func (c *Client) executeSupersededPurge(ctx context.Context, scope Scope, purge *journalpb.PurgeSuperseded) (*journalpb.Result, error) {
	command, err := newSupersededCommand(scope, purge)
	if err != nil {
		return nil, err
	}
	return c.executeInNamespace(ctx, command)
}

// replaySupersededPurge is ReplayRevocation for Revocation.PurgedVersions. A version whose successor the new history lacks is kept.
func (c *Client) replaySupersededPurge(ctx context.Context, namespace api.NamespaceID, revocation *Revocation) error {
	if err := c.checkAdministrationVersion(supersededFeature); err != nil {
		return err
	}
	purge := &journalpb.PurgeSuperseded{Versions: journal.UnpackVersions(revocation.PurgedVersions), BeforeUnixNano: revocation.RevisionUnixNano}
	purge.RequiresCurrentRules = c.GetClusterVersion() >= ExactReplayClusterVersion
	for hasMore := len(purge.Versions) > 0; hasMore; {
		result, err := c.executeSupersededPurge(ctx, Scope{Namespace: namespace, IsAdministrator: true}, purge)
		if api.GetCode(err) == api.CodeNamespaceNotFound {
			return nil
		} else if err != nil {
			return err
		}
		hasMore = result.HasMore
	}
	return c.FinishNamespacePurges(ctx, namespace)
}

// ExactReplayClusterVersion is the first in which no reopened conflict or mark prevents the replay of a purge of superseded versions.
const ExactReplayClusterVersion = 5
