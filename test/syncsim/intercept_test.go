package syncsim

import (
	"context"
	"fmt"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
)

// serverAPI is a *client.Client or a connection to the in-memory server.
type serverAPI interface {
	engine.Server
	ListConflicts(ctx context.Context, namespace api.NamespaceID) ([]api.Conflict, error)
}

// interceptedServer lets a device's faults fail a request, a block of a download, or the reply to a commit.
type interceptedServer struct {
	engine.Server
	device *device
}

func (s interceptedServer) ListPage(ctx context.Context, namespace api.NamespaceID, kind client.ListingKind, query client.Query) (api.Listing, error) {
	if err := s.device.interceptRequest("list"); err != nil {
		return api.Listing{}, err
	}
	return s.Server.ListPage(ctx, namespace, kind, query)
}

func (s interceptedServer) ReadJournal(ctx context.Context, cursor api.Cursor, limit int) (api.JournalPage, error) {
	if err := s.device.interceptRequest("journal"); err != nil {
		return api.JournalPage{}, err
	}
	return s.Server.ReadJournal(ctx, cursor, limit)
}

func (s interceptedServer) Commit(ctx context.Context, namespace api.NamespaceID, commit client.Commit) (api.CommitResult, error) {
	s.device.lastCommit = commit
	s.device.world.checkUploadedBlocks(commit.Blocks)
	if err := s.device.interceptRequest("commit"); err != nil {
		return api.CommitResult{}, err
	}
	for _, step := range commit.Operations {
		s.device.traceEvent("  %s id=%d %d/%s -> %d/%s", step.Op, step.FileID, step.ParentID, step.Path, step.DestinationParentID, step.Destination)
		s.device.traceDetail("  %v", step)
	}
	result, err := s.Server.Commit(ctx, namespace, commit)
	s.device.world.committedSeq = max(s.device.world.committedSeq, result.Seq)
	s.device.traceEvent("commit: %v %v", result, err)
	if err := s.device.interceptRequest("reply"); err != nil {
		return api.CommitResult{}, err
	}
	return result, err
}

func (s interceptedServer) UploadBlocks(ctx context.Context, namespace api.NamespaceID, blocks []block.Block) ([]string, error) {
	s.device.world.checkUploadedBlocks(blocks)
	if s.device.onUpload != nil {
		s.device.onUpload(ctx, blocks)
	}
	if err := s.device.interceptRequest("upload"); err != nil {
		return nil, err
	}
	return s.Server.UploadBlocks(ctx, namespace, blocks)
}

func (s interceptedServer) FetchBlocks(ctx context.Context, namespace api.NamespaceID, refs block.List, receive func(int, []byte) error) error {
	return s.Server.FetchBlocks(ctx, namespace, refs, func(index int, data []byte) error {
		if err := s.device.interceptRequest("fetch"); err != nil {
			return err
		}
		if string(data) == s.device.unreadableData {
			return errUnreachable
		}
		return receive(index, data)
	})
}

// GetBlockList checks the content ID, as client.Client does.
func (s interceptedServer) GetBlockList(ctx context.Context, namespace api.NamespaceID, file api.FileInfo) (block.List, error) {
	list, err := s.Server.GetBlockList(ctx, namespace, file)
	if err == nil && list.ContentID() != file.ContentID {
		return nil, fmt.Errorf("block list at revision %d has content ID %s, expected %s: %w", file.Revision, list.ContentID(), file.ContentID, client.ErrContentMismatch)
	}
	return list, err
}
