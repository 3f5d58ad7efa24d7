package stub

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// Staged is a file that can replace a stub. The caller ends with Discard, also after InstallStaged.
type Staged struct {
	// Path is in the backing directory.
	Path string

	filesystem  localfs.Filesystem
	placeholder localfs.Placeholder
	// needsFsync makes the installation durable. An application's fsync of the file must keep its writes, and it does not know that the directory has changed.
	needsFsync bool
}

func (f *Filesystem) newStaged(placeholder localfs.Placeholder) Staged {
	return Staged{Path: fmt.Sprintf("%s/%d%s", Directory, f.stagedCount.Add(1), temporarySuffix), filesystem: f.Filesystem, placeholder: placeholder}
}

// Discard removes the staged file, or the stub that it has replaced.
func (s Staged) Discard() {
	if s.filesystem != nil {
		_ = s.filesystem.RemoveFile(s.Path) // Otherwise the next Open removes it.
	}
}

// StageContent downloads and verifies the content of placeholder. It blocks until the file is durable, or ctx ends.
// Without space, the error matches syscall.ENOSPC.
func (f *Filesystem) StageContent(ctx context.Context, placeholder localfs.Placeholder) (Staged, error) {
	staged := f.newStaged(placeholder)
	staged.needsFsync = true
	file := &transfer.File{
		Path: staged.Path, Content: tree.Content{ID: placeholder.ContentID, Size: placeholder.Size}, FileID: placeholder.FileID, Revision: placeholder.Revision,
	}
	var err error
	if file.ListedBlocks, err = f.transfers.GetRemoteBlocks(ctx, file); err != nil {
		return Staged{}, err
	}
	f.hydratedLists.addList(placeholder.ContentID, file.ListedBlocks)
	if f.transfers.DownloadFiles(ctx, []*transfer.File{file}); file.Err != nil {
		staged.Discard()
		return Staged{}, file.Err
	}
	return staged, nil
}

// GetReadCache returns Config.ReadCache, or nil if f is nil.
func (f *Filesystem) GetReadCache() transfer.ReadCache {
	if f == nil {
		return nil
	}
	return f.transfers.ReadCache
}

// StageEmpty is StageContent for a truncation to 0 bytes. It needs no server.
func (f *Filesystem) StageEmpty(placeholder localfs.Placeholder) (Staged, error) {
	staged := f.newStaged(placeholder)
	file, err := f.OpenWritable(staged.Path)
	if err != nil {
		return Staged{}, err
	}
	return staged, file.Close()
}

// StageStub returns a durable stub with modifiedTime and the other attributes of the file at previousPath.
func (f *Filesystem) StageStub(placeholder localfs.Placeholder, modifiedTime int64, previousPath string) (Staged, error) {
	staged := f.newStaged(placeholder)
	previous, err := f.Filesystem.Stat(previousPath)
	if err == nil {
		err = writeFile(f.Filesystem, staged.Path, f.EncodeStub(placeholder))
	}
	if err != nil {
		return staged, err
	}
	previous.ModifiedTime = modifiedTime
	return staged, f.copyMetadata(staged, previousPath, previous)
}

func (f *Filesystem) copyMetadata(staged Staged, previousPath string, previous localfs.Info) error {
	return errors.Join(f.CopyAttributes(staged.Path, previousPath), f.SetPermissions(staged.Path, previous.Permissions), f.SetModifiedTime(staged.Path, previous.ModifiedTime))
}

// AdoptDownload is StageContent for a file that the engine has downloaded. The engine fsyncs the directory of its stub.
func (f *Filesystem) AdoptDownload(file *transfer.File) Staged {
	return Staged{Path: file.Path, filesystem: f.Filesystem, placeholder: localfs.Placeholder{ContentID: file.Content.ID}}
}

// InstallStaged replaces the stub at stubPath with staged, which gets its permissions, mtime and identity. The caller prevents concurrent
// changes of that entry. The result is localfs.ErrChanged unless it is a stub of the content that was staged. After an error the stub is still there.
func (f *Filesystem) InstallStaged(staged Staged, stubPath string) error {
	current, err := f.Stat(stubPath)
	if localfs.IsAbsent(err) || err == nil && (current.Placeholder == nil || current.Placeholder.ContentID != staged.placeholder.ContentID) {
		return localfs.ErrChanged
	} else if err != nil {
		return err
	}
	defer f.beginChange(stubPath, current.Identity, Overwritten)()
	if err := f.exchangeStaged(staged, stubPath, current); err != nil {
		return err
	}
	if requestScan := f.requestScan.Load(); requestScan != nil {
		defer (*requestScan)(stubPath, false)
	}
	if !staged.needsFsync {
		return nil
	}
	if err := errors.Join(f.SyncRecords(), f.SyncDirectory(path.Dir(stubPath))); err != nil && f.Filesystem.Exchange(staged.Path, stubPath) == nil {
		return err
	}
	return nil
}

func (f *Filesystem) exchangeStaged(staged Staged, stubPath string, current localfs.Info) error {
	if err := f.copyMetadata(staged, stubPath, current); err != nil {
		return err
	}
	physical, err := f.Filesystem.Stat(staged.Path)
	if err != nil {
		return err
	}
	f.aliasIdentity(physical, current.Identity)
	return f.Filesystem.Exchange(staged.Path, stubPath)
}

// listCache has the block lists of the latest hydrations.
type listCache struct {
	mutex      sync.Mutex
	lists      [256]block.List
	contentIDs [256]block.Hash
	addedCount int
}

func (c *listCache) addList(contentID block.Hash, list block.List) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.addedCount % len(c.lists)
	c.lists[index], c.contentIDs[index], c.addedCount = list, contentID, c.addedCount+1
}

// FindHydratedList accepts a nil f. It returns nil unless StageContent has recently downloaded contentID. The engine hashes that file again, and the
// list shows that it is unchanged even if it has other block boundaries than this device would choose.
func (f *Filesystem) FindHydratedList(contentID block.Hash) block.List {
	if f == nil {
		return nil
	}
	f.hydratedLists.mutex.Lock()
	defer f.hydratedLists.mutex.Unlock()
	if index := slices.Index(f.hydratedLists.contentIDs[:], contentID); index >= 0 {
		return f.hydratedLists.lists[index]
	}
	return nil
}
