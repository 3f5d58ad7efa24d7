package exporter

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

var errOccupied = errors.New("a different local entry has this name, and was kept; move it away and repeat the command")

// entry is a remote entry with its path in the destination.
type entry struct {
	api.FileInfo
	localPath string
}

// exportBatch makes entries durable, or records why not. Their directories exist. An error ends the export.
func (r *run) exportBatch(ctx context.Context, entries []entry) error {
	var missing []entry
	var downloads []*transfer.File
	parents := map[string]struct{}{}
	for _, current := range entries {
		parents[path.Dir(current.localPath)] = struct{}{}
		if current.Kind == api.KindDirectory {
			continue
		}
		info, err := r.filesystem.Stat(current.localPath)
		switch isAbsent := localfs.IsAbsent(err); {
		case isAbsent && current.Kind == api.KindFile:
			if err = r.checkCompanions(ctx, current); err == nil {
				missing, downloads = append(missing, current), append(downloads, newDownload(current))
				continue
			}
			err = r.recordOutcome(current, false, err)
		case isAbsent:
			err = r.recordOutcome(current, true, r.filesystem.MakeSymlink(current.Target, current.localPath))
		case err == nil:
			err = r.recordOutcome(current, false, r.adoptExistingEntry(ctx, current, info))
		default:
			err = r.recordOutcome(current, false, err)
		}
		if err != nil {
			return err
		}
	}
	r.transfers.DownloadFiles(ctx, downloads)
	for index, download := range downloads {
		if download.Err == nil {
			download.Err = r.filesystem.Rename(download.Path, missing[index].localPath)
		}
		if err := r.recordOutcome(missing[index], true, download.Err); err != nil {
			return err
		}
	}
	for parent := range parents {
		if err := r.filesystem.SyncDirectory(parent); err != nil && !localfs.IsSyncUnsupported(err) {
			return err
		}
	}
	return nil
}

func newDownload(current entry) *transfer.File {
	return &transfer.File{
		Path: localfs.JoinPath(stagingDirectory, current.FileID.String()), InheritedPath: current.localPath,
		FileID: current.FileID, Revision: current.Revision, ListedBlocks: current.Blocks,
		Content: tree.Content{ID: current.ContentID, Size: current.Size, ModifiedTime: localfs.ConvertTime(current.GetModifiedTime()), IsExecutable: current.IsExecutable},
	}
}

// recordOutcome adds current to the result. It returns err if that ends the export.
func (r *run) recordOutcome(current entry, isCreated bool, err error) error {
	switch {
	case errors.Is(err, fs.ErrExist): // The volume equates two names, or another process has created the entry.
		r.addFailure(current.localPath, errOccupied)
	case isEntryError(err):
		r.addFailure(current.localPath, err)
	case err != nil:
		return err
	case isCreated:
		r.updateResult(func(result *Result) { result.CreatedCount++; result.WrittenBytes += current.Size })
	default:
		r.updateResult(func(result *Result) { result.UnchangedCount++ })
	}
	return nil
}

// adoptExistingEntry returns the error of compareEntry or checkLogs. An equal file gets the attributes of current.
func (r *run) adoptExistingEntry(ctx context.Context, current entry, info localfs.Info) error {
	if err := r.compareEntry(ctx, current, info); err != nil || current.Kind != api.KindFile {
		return err
	}
	if err := r.checkLogs(ctx, current); err != nil {
		return err
	}
	modifiedTime := localfs.ConvertTime(current.GetModifiedTime())
	switch {
	case info.HasOtherLinks: // Another name of the inode may be outside the destination.
		return nil
	case info.ModifiedTime == modifiedTime && info.IsExecutable() == current.IsExecutable:
		return nil
	}
	return localfs.SetAttributes(r.filesystem, current.localPath, info, modifiedTime, current.IsExecutable)
}

// compareEntry returns errOccupied unless the local entry, whose metadata is info, has the content of current.
func (r *run) compareEntry(ctx context.Context, current entry, info localfs.Info) error {
	if current.Kind == api.KindSymlink && info.Kind == localfs.KindSymlink {
		if target, err := r.filesystem.ReadLink(current.localPath); err != nil || target == current.Target {
			return err
		}
	}
	if current.Kind != api.KindFile || info.Kind != localfs.KindFile || info.Size != current.Size {
		return errOccupied
	}
	if fingerprint, isCompared := r.equalMembers.LoadAndDelete(current.localPath); isCompared && fingerprint == info.Fingerprint() {
		return nil
	}
	list, err := r.Client.GetBlockList(ctx, r.Snapshot.Namespace, current.FileInfo)
	if err != nil {
		return err
	}
	file, err := localfs.OpenExpected(r.filesystem, current.localPath, info.Fingerprint())
	if err != nil {
		return err
	}
	defer file.Close()
	isEqual, readError := list.Matches(ctx, io.NewSectionReader(file, 0, info.Size))
	if _, err := localfs.StatExpected(r.filesystem, current.localPath, info.Fingerprint()); err != nil {
		return err
	}
	if readError == nil && !isEqual {
		return errOccupied
	}
	return readError
}
