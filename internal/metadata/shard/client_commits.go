package shard

import (
	"context"
	"crypto/sha256"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// Pins is the evidence that a gateway obtained for the blocks of a commit or page.
type Pins struct {
	// Epoch is the lowest GC epoch among the pins. It is ignored if there are no blocks.
	Epoch uint64
	// IsProven reports whether the caller sent the block's bytes or upload token.
	// Every other block is refused with api.CodeMissingBlocks unless the
	// namespace references it. Nil proves nothing.
	IsProven func(block.Ref) bool
	// ContentIDs holds the ID of each of Preview.Sources whose blocks are all pinned.
	ContentIDs []block.Hash
	// IsIncomplete reports that pinning failed. A commit then records its refusal,
	// or returns its recorded result, but gives ErrStalePins instead of adding references.
	IsIncomplete bool
	// UncountedSize, if set, is at least the size of the distinct blocks of a commit that the quota does not count. It requires cluster version 5.
	UncountedSize *int64
}

// Commit is an atomic list of operations. Before Client.Commit, the caller pins
// every block of the operations, of their pages (see Client.ReadPage) and of the
// sources of copies and restores (see Client.PreviewCommit).
type Commit struct {
	// IdempotencyKey may be empty. Every outcome is recorded under it, conflicts
	// included, except for invalid requests, refusals by role, missing blocks and stale pins.
	IdempotencyKey string
	Operations     []api.Operation
	Pins           Pins
	// OtherBaseRevisions are accepted in place of the base revision of the first operation.
	OtherBaseRevisions []api.Seq
	// KeepLogs is api.CommitRequest.KeepLogs.
	KeepLogs bool
	// IsDatabaseByContentID classifies Preview.Unclassified. Until it does, the commit gives ErrStalePins.
	IsDatabaseByContentID map[block.Hash]bool
	// DuckDBContentIDs lists the databases that are not SQLite's.
	DuckDBContentIDs []block.Hash
}

// Validate returns the *api.Problem with which a shard would refuse the form of the operations, or nil.
func (c *Commit) Validate() error {
	return journal.ValidateCommand(&journalpb.Command{Action: &journalpb.Command_Commit{Commit: c.convertOperations()}})
}

func (c *Commit) convertOperations() *journalpb.Commit {
	compact := &journalpb.Commit{Operations: make([]*journalpb.Operation, len(c.Operations))}
	for index := range c.Operations {
		compact.Operations[index] = journalpb.NewOperation(&c.Operations[index])
	}
	return compact
}

// Preview is the outcome of a dry run of a commit.
type Preview struct {
	// Recorded is the original result if the idempotency key was already accepted.
	Recorded *api.CommitResult
	// Sources are the contents that the commit's copies and restores would use.
	Sources []Content
	// Unclassified are the contents that replace a file with a log, if they are databases.
	Unclassified []Content
}

// Commit applies commit. The result is durable.
func (c *Client) Commit(ctx context.Context, scope Scope, commit Commit) (api.CommitResult, error) {
	command, err := commit.newCommand(scope)
	if err != nil {
		return api.CommitResult{}, err
	}
	result, err := c.executeInNamespace(ctx, command)
	if err != nil {
		return api.CommitResult{}, err
	}
	return result.ToAPI(), nil
}

// PreviewCommit runs commit against the current state without changing it, and
// returns the refusal that Commit would return, other than ErrStalePins.
func (c *Client) PreviewCommit(ctx context.Context, scope Scope, commit Commit) (Preview, error) {
	return c.previewCommit(ctx, scope, commit, false)
}

// PreviewCommitWithoutQuorum is PreviewCommit on the leader's own state, which is stale if it has been deposed. It waits for no round.
func (c *Client) PreviewCommitWithoutQuorum(ctx context.Context, scope Scope, commit Commit) (Preview, error) {
	return c.previewCommit(ctx, scope, commit, true)
}

func (c *Client) previewCommit(ctx context.Context, scope Scope, commit Commit, allowsStale bool) (Preview, error) {
	command, err := commit.newCommand(scope)
	if err != nil {
		return Preview{}, err
	}
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_PREVIEW_COMMIT, Command: command, AllowsStale: allowsStale})
	if err != nil {
		return Preview{}, err
	}
	if answer.RecordedResult != nil {
		return Preview{Recorded: new(answer.RecordedResult.ToAPI())}, nil
	}
	sources, err := decodeContents(answer.Contents)
	if err != nil {
		return Preview{}, err
	}
	unclassified, err := decodeContents(answer.UnclassifiedContents)
	return Preview{Sources: sources, Unclassified: unclassified}, err
}

// StagePage stores 1 to block.PageLength pinned blocks as a page and returns its hash.
func (c *Client) StagePage(ctx context.Context, scope Scope, blocks block.List, pins Pins) (block.Hash, error) {
	return c.stagePage(ctx, scope, blocks, pins, false)
}

// StageAnnouncedPage is StagePage for blocks whose hashes other members receive. Any purge of a file removes the page unless it is committed.
func (c *Client) StageAnnouncedPage(ctx context.Context, scope Scope, blocks block.List, pins Pins) (block.Hash, error) {
	return c.stagePage(ctx, scope, blocks, pins, true)
}

func (c *Client) stagePage(ctx context.Context, scope Scope, blocks block.List, pins Pins, isAnnounced bool) (block.Hash, error) {
	page := &journalpb.StagePage{Blocks: blocks.Pack(), Pins: &journalpb.Pins{Epoch: pins.Epoch}, IsAnnounced: isAnnounced}
	for _, ref := range blocks {
		pins.addClaim(page.Pins, ref)
	}
	_, err := c.executeInNamespace(ctx, &journalpb.Command{
		Namespace:  uint64(scope.Namespace),
		User:       scope.User,
		Action:     &journalpb.Command_StagePage{StagePage: page},
		UploadLink: scope.UploadLink,
	})
	if err != nil {
		return block.Hash{}, err
	}
	return block.Sum(page.Blocks), nil
}

// Purge makes every revision of the file that is, or last was, at path unreadable; see FinishPurges.
// It gives api.CodeInvalidState if the path has held another file that is not purged.
// It does not require membership: the caller checks that scope.User is an administrator.
func (c *Client) Purge(ctx context.Context, scope Scope, idempotencyKey, path string) (api.FileResult, error) {
	return c.executePurge(ctx, newPurgeCommand(scope, idempotencyKey, path, 0))
}

// PurgeByID is Purge for the file with fileID, wherever it is or was.
func (c *Client) PurgeByID(ctx context.Context, scope Scope, idempotencyKey string, fileID api.FileID) (api.FileResult, error) {
	return c.PurgeAtRevision(ctx, scope, idempotencyKey, fileID, 0)
}

// PurgeAtRevision is PurgeByID that gives api.CodeInvalidState if lastRevision is neither 0 nor the last revision of an unpurged file.
func (c *Client) PurgeAtRevision(ctx context.Context, scope Scope, idempotencyKey string, fileID api.FileID, lastRevision api.Seq) (api.FileResult, error) {
	command := newPurgeCommand(scope, idempotencyKey, "", fileID)
	command.GetPurge().ExpectedRevision = uint64(lastRevision)
	return c.executePurge(ctx, command)
}

// PlanPurge returns the file that PurgeByID, or if fileID is 0 Purge, would purge, or the error of that method. It changes nothing.
func (c *Client) PlanPurge(ctx context.Context, scope Scope, path string, fileID api.FileID) (api.PurgeTarget, error) {
	if err := api.CheckClusterVersion(c.GetClusterVersion(), api.PurgeTargetClusterVersion, "the lookup of a purge's target"); err != nil {
		return api.PurgeTarget{}, err
	}
	command := newPurgeCommand(scope, "", path, fileID)
	scope.IsAdministrator = true // The caller has checked that, as for Purge.
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_PLAN_PURGE, Command: command})
	if err != nil {
		return api.PurgeTarget{}, err
	}
	file, err := decodeOnlyFile(answer)
	return api.PurgeTarget{FileID: file.FileID, Revision: file.Revision, Path: file.Path}, err
}

// FindRecordedPurge returns the result of an earlier PurgeByID, or if fileID is 0 of a Purge, with these arguments. It changes nothing.
func (c *Client) FindRecordedPurge(ctx context.Context, scope Scope, idempotencyKey, path string, fileID api.FileID) (result api.FileResult, isFound bool, err error) {
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_PREVIEW_COMMIT, Command: newPurgeCommand(scope, idempotencyKey, path, fileID)})
	if err != nil || answer.RecordedResult == nil {
		return result, false, err
	}
	result, err = getOnlyElement(answer.RecordedResult.ToAPI().Files, nil)
	return result, true, err
}

func newPurgeCommand(scope Scope, idempotencyKey, path string, fileID api.FileID) *journalpb.Command {
	command, request := scope.newCommand(idempotencyKey), "purge:"+path
	if fileID != 0 {
		request = "purge-id:" + fileID.String()
	}
	command.Action = &journalpb.Command_Purge{Purge: &journalpb.Purge{Path: path, FileId: uint64(fileID)}}
	command.RequestDigest = computeRequestDigest([]byte(request))
	return command
}

func (c *Client) executePurge(ctx context.Context, command *journalpb.Command) (api.FileResult, error) {
	result, err := c.executeInNamespace(ctx, command)
	if err != nil {
		return api.FileResult{}, err
	}
	return getOnlyElement(result.ToAPI().Files, nil)
}

func (p *Pins) addClaim(compact *journalpb.Pins, ref block.Ref) {
	if p.IsProven == nil || !p.IsProven(ref) {
		compact.ClaimedBlocks = ref.AppendPacked(compact.ClaimedBlocks)
	}
}

func (c *Commit) newCommand(scope Scope) (*journalpb.Command, error) {
	compact := c.convertOperations()
	for _, base := range c.OtherBaseRevisions {
		compact.Operations[0].OtherBaseRevisions = append(compact.Operations[0].OtherBaseRevisions, uint64(base))
	}
	pins := &journalpb.Pins{Epoch: c.Pins.Epoch, ContentIds: journalpb.PackHashes(c.Pins.ContentIDs), IsIncomplete: c.Pins.IsIncomplete, UncountedSize: c.Pins.UncountedSize}
	for index := range c.Operations {
		for _, claim := range c.Operations[index].Blocks {
			c.Pins.addClaim(pins, claim.Ref)
		}
	}
	// The digest excludes the pins, which differ between attempts.
	encodedOperations, err := compact.MarshalVT()
	if err != nil {
		return nil, err
	}
	compact.Pins, compact.Databases = pins, c.convertDatabases()
	command := scope.newCommand(c.IdempotencyKey)
	command.RequestDigest = computeRequestDigest(encodedOperations)
	command.Action = &journalpb.Command_Commit{Commit: compact}
	if scope.Chunking.BlockSize != 0 && c.IdempotencyKey != "" {
		command.Chunking = &journalpb.Chunking{BlockSize: uint32(scope.Chunking.BlockSize), IsContentDefined: scope.Chunking.Chunker == block.ContentDefined}
	}
	return command, nil
}

func (c *Commit) convertDatabases() *journalpb.Databases {
	if c.KeepLogs {
		return nil
	}
	databases := &journalpb.Databases{DuckdbContentIds: journalpb.PackHashes(c.DuckDBContentIDs), RefusesStaleLogs: true}
	for contentID, isDatabase := range c.IsDatabaseByContentID {
		if isDatabase {
			databases.ContentIds = append(databases.ContentIds, contentID[:]...)
		} else {
			databases.OtherContentIds = append(databases.OtherContentIds, contentID[:]...)
		}
	}
	return databases
}

func computeRequestDigest(request []byte) []byte {
	digest := sha256.Sum256(request)
	return digest[:digestSize]
}
