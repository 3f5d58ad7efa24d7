package exporter

import (
	"context"
	"errors"
	"fmt"
	"path"
	"syscall"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/base/readat"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

var errCompanionMismatch = errors.New("the files are valid only together; move the local one away and repeat the command")

// checkCompanions returns errCompanionMismatch if a local file that is valid only with current is not that of the snapshot.
// SQLite applies a log to any database of that name, which overwrites the database's pages.
func (r *run) checkCompanions(ctx context.Context, current entry) error {
	name := path.Base(current.localPath)
	primaryName := companions.GetPrimaryName(name)
	for _, siblingName := range append(companions.ListCompanionNames(primaryName), primaryName) {
		if siblingName == name {
			continue
		}
		sibling := entry{localPath: path.Join(path.Dir(current.localPath), siblingName)}
		info, err := r.filesystem.Stat(sibling.localPath)
		if localfs.IsAbsent(err) || errors.Is(err, syscall.ENAMETOOLONG) || err == nil && info.Kind == localfs.KindDirectory {
			continue
		} else if err != nil {
			return err
		}
		sibling.FileInfo, err = r.Client.Stat(ctx, r.Snapshot.Namespace, client.Query{Path: path.Join(path.Dir(current.Path), siblingName), Seq: r.Snapshot.Seq})
		if err == nil {
			err = r.compareEntry(ctx, sibling, info)
		}
		if errors.Is(err, errOccupied) || api.GetCode(err) == api.CodeNotFound {
			return fmt.Errorf("the local %q belongs to another version: %w", siblingName, errCompanionMismatch)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// checkLogs is checkCompanions for a file that is on disk already, if that is a database with a log that is not empty.
func (r *run) checkLogs(ctx context.Context, current entry) error {
	readHeader := func(version api.FileInfo) ([]byte, error) {
		file, err := r.filesystem.Open(version.Path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		header := make([]byte, min(version.Size, api.DatabaseHeaderSize))
		return header, readat.ReadFull(file, header, 0)
	}
	describeFile := func(localPath string, size int64) []api.FileInfo {
		return []api.FileInfo{{FileState: api.FileState{Kind: api.KindFile, Path: localPath, Size: size}}}
	}
	for _, suffix := range api.DatabaseLogSuffixes {
		logPath := current.localPath + suffix
		if info, err := r.filesystem.Stat(logPath); err == nil && info.Kind == localfs.KindFile && info.Size > 0 {
			if isLog, err := api.ConfirmDatabaseLog(logPath, describeFile(current.localPath, current.Size), describeFile(logPath, info.Size), readHeader); err != nil {
				return err
			} else if isLog {
				return r.checkCompanions(ctx, current)
			}
		}
	}
	return nil
}
