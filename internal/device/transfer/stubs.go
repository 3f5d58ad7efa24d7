package transfer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/descent"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// ErrContentGone means that a stub stands for content that the server has lost in a restore, or purged.
var ErrContentGone = errors.New("its content is neither on this device nor on the server")

// WriteStubs is DownloadFiles for stubs. It writes all of them before the first fsync, so that they share the flushes of the volume.
func (m *Manager) WriteStubs(files []*File, encodeStub func(*File) []byte) {
	var downloads []*download
	isCreated := map[string]bool{} // By staging directory.
	for _, file := range files {
		if directory := path.Dir(file.Path); !isCreated[directory] {
			if file.Err = localfs.MakeDirectories(m.Filesystem, directory); file.Err != nil {
				continue
			}
			isCreated[directory] = true
		}
		var current *download
		if current, file.Err = m.startStub(file, encodeStub(file)); file.Err == nil {
			downloads = append(downloads, current)
		}
	}
	for _, current := range downloads {
		current.output.StartWriteback(0, 0)
	}
	var syncs errgroup.Group
	syncs.SetLimit(parallelSyncCount)
	for _, current := range downloads {
		syncs.Go(func() error { current.Err = errors.Join(current.output.Sync(), current.output.Close()); return nil })
	}
	_ = syncs.Wait() // The errors are in files.
}

// startStub leaves only the fsync and the close to its caller.
func (m *Manager) startStub(file *File, data []byte) (*download, error) {
	output, err := m.Filesystem.OpenWritable(file.Path)
	if err != nil && m.Filesystem.RemoveFile(file.Path) == nil { // An interrupted installation has made it read-only.
		output, err = m.Filesystem.OpenWritable(file.Path)
	}
	if err != nil {
		return nil, err
	}
	physical := *file
	physical.Content.Size = int64(len(data))
	if _, err = output.WriteAt(data, 0); err == nil {
		err = m.setAttributes(&download{File: &physical, output: output})
	}
	if err != nil {
		return nil, errors.Join(err, output.Close())
	}
	file.InheritedPath = physical.InheritedPath
	return &download{File: file, output: output}, nil
}

// readStub returns localfs.ErrChanged unless the local file is a stub with the expected fingerprint.
func (m *Manager) readStub(file *File) (localfs.Placeholder, error) {
	info, err := localfs.StatExpected(m.Filesystem, file.Path, file.Fingerprint)
	if err == nil && info.Placeholder == nil {
		err = localfs.ErrChanged
	}
	if err != nil {
		return localfs.Placeholder{}, err
	}
	return *info.Placeholder, nil
}

// ExamineStubs is HashFiles, VerifyFiles, CompareFiles and ClassifyFiles for stubs. It downloads nothing, so no comparison finds evidence.
func (m *Manager) ExamineStubs(files []*File) {
	for _, file := range files {
		var placeholder localfs.Placeholder
		if placeholder, file.Err = m.readStub(file); file.Err != nil {
			continue
		}
		if file.Content.ID = placeholder.ContentID; file.Classification != nil {
			file.Classification.Verdict, file.Classification.Err = descent.Overlaps, localfs.ErrNotPresent
		}
	}
}

// ReferenceStubs is UploadFiles for stubs. Their commits claim the blocks that the namespace already references, so no byte is transferred.
// Unlike api.OpCopy, such a put states the content and the attributes. historyKey is that of the current history.
func (m *Manager) ReferenceStubs(ctx context.Context, files []*File, historyKey uint32) {
	for _, file := range files {
		if file.Err = m.referenceStub(ctx, file, historyKey); api.GetCode(file.Err) == api.CodeMissingBlocks {
			file.Err = ErrContentGone
		}
	}
}

func (m *Manager) referenceStub(ctx context.Context, file *File, historyKey uint32) error {
	placeholder, err := m.readStub(file)
	if err != nil {
		return err
	} else if placeholder.ContentID != file.Content.ID {
		return ErrNeedsHash
	}
	version := Version{Content: tree.Content{ID: placeholder.ContentID, Size: placeholder.Size}, FileID: placeholder.FileID}
	candidates := []Version{version, file.Remote, file.Source} // Without a revision, the history of the file is searched.
	if version.Revision = placeholder.Revision; placeholder.HistoryKey == historyKey {
		candidates = slices.Insert(candidates, 0, version)
	}
	for _, candidate := range candidates {
		if candidate.Content.ID != placeholder.ContentID {
			continue
		}
		if list, err := m.findVersionBlocks(ctx, candidate); err != nil {
			return err
		} else if list.ContentID() == placeholder.ContentID {
			return m.claimBlocks(ctx, file, list)
		}
	}
	return ErrContentGone
}

func (m *Manager) claimBlocks(ctx context.Context, file *File, list block.List) error {
	if slices.ContainsFunc(list, func(ref block.Ref) bool { return slices.Contains(file.ForcedHashes, ref.Hash) }) { // The others belong to other files of a refused commit.
		return ErrContentGone
	}
	for page := range list.Pages() {
		claims := make([]api.BlockClaim, len(page))
		for index, ref := range page {
			claims[index].Ref = ref
		}
		if len(page) == len(list) {
			file.Uploaded.Blocks = claims
			return nil
		}
		if _, err := m.Server.StagePage(ctx, m.Namespace, claims); err != nil {
			return err
		}
	}
	file.Uploaded.Pages = list.PageHashes()
	return nil
}

// GetTransferSize returns the number of content bytes that a job reads or writes for f.
func (f *File) GetTransferSize() int64 {
	if f.IsStub {
		return 0
	}
	return f.Content.Size
}

// ReadStub downloads at most maxSize bytes of the content of the stub at stubPath. Content that is gone reads as empty.
func (m *Manager) ReadStub(ctx context.Context, stubPath string, maxSize int64) ([]byte, error) {
	info, err := m.Filesystem.Stat(stubPath)
	if err != nil || info.Placeholder == nil {
		return nil, cmp.Or(err, localfs.ErrChanged)
	}
	list, err := m.findVersionBlocks(ctx, Version{Content: tree.Content{ID: info.Placeholder.ContentID, Size: info.Size}, FileID: info.Placeholder.FileID})
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(&remoteReader{ctx: ctx, transfers: m, refs: list}, maxSize))
}
