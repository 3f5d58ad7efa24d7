package transfer

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A content ID covers block boundaries as well as bytes. The functions in this file
// recognize equal bytes under different boundaries, so that they get one ID.

// Version is a content that the server has, or had, for a file.
type Version struct {
	Content tree.Content
	FileID  api.FileID
	// Revision is 0 if it must be looked up in the file's history.
	Revision api.Seq
	// NodeID is the node for which the block list may be stored.
	NodeID tree.NodeID
}

// CompareFiles is for hashed files that seem to conflict. It sets Content.ID to that of Remote
// if their bytes are equal, and otherwise sets IsRemoteUnchanged.
func (m *Manager) CompareFiles(ctx context.Context, files []*File) {
	for _, file := range files {
		file.Err = m.readUnchanged(file, func(source localfs.File, _ localfs.Info) error {
			file.blocks, _ = m.Database.FindBlockList(file.NodeID, tree.Local, file.Content.ID)
			if isEqual, err := m.adoptVersion(ctx, file, source, file.Remote); isEqual || err != nil {
				return err
			}
			return m.compareRemoteWithBase(ctx, file)
		})
	}
	m.recordBlocks(files)
}

// adoptKnownVersion gives a hashed file the block list of the first known version that has its bytes.
func (m *Manager) adoptKnownVersion(ctx context.Context, file *File, source io.ReaderAt) (err error) {
	if file.Content.ID == file.Base.Content.ID || file.Content.ID == file.Remote.Content.ID {
		return nil
	}
	versions := []Version{file.Remote, file.Base}
	if file.MayBeRestored {
		history, err := m.listHistory(ctx, file.Base)
		if err != nil {
			return err
		}
		versions = append(versions, slices.DeleteFunc(history, func(past Version) bool { return past.Content.ModifiedTime != file.Content.ModifiedTime })...)
	}
	for _, version := range versions {
		if isEqual, err := m.adoptVersion(ctx, file, source, version); isEqual || err != nil {
			return err
		}
	}
	return nil
}

func (m *Manager) adoptVersion(ctx context.Context, file *File, source io.ReaderAt, version Version) (isEqual bool, err error) {
	if version.Content.ID.IsZero() || version.Content.Size != file.Content.Size {
		return false, nil
	}
	list, err := m.findVersionBlocks(ctx, version)
	if err != nil || list.Size() != file.Content.Size || haveDifferentBlock(list, file.blocks) {
		return false, err
	}
	if isEqual, err = list.Matches(ctx, io.NewSectionReader(source, 0, list.Size())); isEqual {
		file.blocks, file.Content.ID = list, version.Content.ID
	}
	return isEqual, err
}

// compareRemoteWithBase downloads Remote up to its first difference from Base, unless the block lists show one.
func (m *Manager) compareRemoteWithBase(ctx context.Context, file *File) error {
	if file.Base.Content.ID.IsZero() || file.Base.Content.Size != file.Remote.Content.Size {
		return nil
	}
	baseList, baseErr := m.findVersionBlocks(ctx, file.Base)
	remoteList, remoteErr := m.findVersionBlocks(ctx, file.Remote)
	if err := errors.Join(baseErr, remoteErr); err != nil || baseList == nil || remoteList == nil || haveDifferentBlock(baseList, remoteList) {
		return err
	}
	var err error
	file.IsRemoteUnchanged, err = baseList.Matches(ctx, &remoteReader{ctx: ctx, transfers: m, refs: remoteList})
	return err
}

// findVersionBlocks returns nil if the server no longer has version.
func (m *Manager) findVersionBlocks(ctx context.Context, version Version) (block.List, error) {
	for _, side := range [...]tree.Side{tree.Local, tree.Remote} {
		if list, isFound := m.Database.FindBlockList(version.NodeID, side, version.Content.ID); isFound {
			return list, nil
		}
	}
	if m.FindHydratedList != nil {
		if list := m.FindHydratedList(version.Content.ID); list != nil {
			return list, nil
		}
	}
	if version.Revision == 0 {
		history, err := m.listHistory(ctx, version)
		index := slices.IndexFunc(history, func(past Version) bool { return past.Content.ID == version.Content.ID })
		if index < 0 {
			return nil, err
		}
		version = history[index]
	}
	state := api.FileState{FileID: version.FileID, Size: version.Content.Size, ContentID: version.Content.ID}
	list, err := m.Server.GetBlockList(ctx, m.Namespace, api.FileInfo{FileState: state, Revision: version.Revision})
	if isGone(err) {
		return nil, nil
	}
	return list, err
}

// listHistory returns the newest api.DefaultListLimit revisions of the file of version.
func (m *Manager) listHistory(ctx context.Context, version Version) (history []Version, err error) {
	if version.FileID == 0 {
		return nil, nil
	}
	listing, err := m.Server.ListPage(ctx, m.Namespace, client.History, client.Query{FileID: version.FileID})
	if isGone(err) {
		return nil, nil
	}
	for _, past := range listing.Files {
		if past.ModifiedTime.IsZero() {
			past.ModifiedTime = past.Time // A download gets the time of such a revision as its mtime.
		}
		content := tree.Content{ID: past.ContentID, Size: past.Size, ModifiedTime: localfs.ConvertTime(past.ModifiedTime)}
		history = append(history, Version{Content: content, FileID: version.FileID, Revision: past.Revision, NodeID: version.NodeID})
	}
	return history, err
}

// isGone includes a revision that a restore of the cluster has dropped or reused. A job may run before the engine knows of that restore.
func isGone(err error) bool {
	code := api.GetCode(err)
	return code == api.CodeNotFound || code == api.CodePurged || code == api.CodeFutureCursor || errors.Is(err, client.ErrContentMismatch)
}

// haveDifferentBlock reports whether two lists have different hashes for one byte range, which proves that their bytes differ.
func haveDifferentBlock(left, right block.List) bool {
	var leftOffset, rightOffset int64
	for len(left) > 0 && len(right) > 0 {
		if leftOffset == rightOffset && left[0].Size == right[0].Size && left[0].Hash != right[0].Hash {
			return true
		}
		if leftOffset <= rightOffset {
			leftOffset, left = leftOffset+int64(left[0].Size), left[1:]
		} else {
			rightOffset, right = rightOffset+int64(right[0].Size), right[1:]
		}
	}
	return false
}

// remoteReader fetches refs as they are read.
type remoteReader struct {
	ctx       context.Context
	transfers *Manager
	refs      block.List
	unread    []byte
}

func (r *remoteReader) Read(output []byte) (int, error) {
	if len(r.unread) == 0 {
		if len(r.refs) == 0 {
			return 0, io.EOF
		}
		var batch block.List
		for batch = range r.refs.SplitBySize(batchSize) {
			break
		}
		r.refs = r.refs[len(batch):]
		err := r.transfers.Server.FetchBlocks(r.ctx, r.transfers.Namespace, batch, func(_ int, data []byte) error {
			r.transfers.DownloadedBytes.Add(int64(len(data)))
			r.unread = append(r.unread, data...)
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	count := copy(output, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}
