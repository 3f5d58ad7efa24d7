package webdav

import (
	"context"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/names"
)

// The files of a package, and a database with its logs, are valid only together, but a WebDAV request changes one file.
// A conflict copy of that file would leave two mixed versions, so a change to a part of an unseen document is refused.

// checkPackage refuses a change of target if that is beneath a package that the device has not seen.
func (r *Request) checkPackage(ctx context.Context, target *resource) error {
	components := strings.Split(target.path, "/")
	index := slices.IndexFunc(components[:len(components)-1], names.IsPackage)
	if index < 0 || r.hasCurrentETag(target) {
		return nil
	}
	rootPath := strings.Join(components[:index+1], "/")
	root, err := r.Shards.DescribePackage(ctx, r.Caller.Scope, rootPath)
	if err == nil && root.IsSample {
		root.IsSeen, err = r.isLargePackageSeen(ctx, root)
	}
	if err != nil || root.File == nil || root.IsSeen {
		return err
	}
	return api.NewProblem(api.CodeInvalidState, "the package %q has files from another device, and is valid only as a whole; save this version under another name", rootPath)
}

// isDatabaseLog reports whether the sibling of database that is called logName is its log.
func (r *Request) isDatabaseLog(ctx context.Context, database *resource, logName string) (bool, error) {
	return api.ConfirmDatabaseLog(logName, []api.FileInfo{*database.File}, nil, func(file api.FileInfo) ([]byte, error) {
		return r.Files.ReadFileHeader(ctx, r.Caller, file)
	})
}

// checkDatabase refuses a change of target if that is the log of a database that the device has not seen.
func (r *Request) checkDatabase(ctx context.Context, target *resource) error {
	directory, name := path.Split(target.path)
	databaseName := companions.GetPrimaryName(name)
	if !names.IsDatabaseLog(name) || databaseName == name || r.hasCurrentETag(target) {
		return nil
	}
	database, err := r.describePath(ctx, directory+databaseName, true)
	if err != nil || database.File == nil || r.hasSeen(database) {
		return err
	}
	if isLog, err := r.isDatabaseLog(ctx, database, name); err != nil || !isLog {
		return err
	}
	return api.NewProblem(api.CodeInvalidState, "%q is the log of the database %q from another device, and a change of the log alone would corrupt it; "+
		"save both files under another name, or move the database, which its log follows", target.path, database.path)
}

// checkDocument refuses a change of target if that is a part of an unseen document.
func (r *Request) checkDocument(ctx context.Context, target *resource) error {
	if err := r.checkPackage(ctx, target); err != nil {
		return err
	}
	return r.checkDatabase(ctx, target)
}

// listLogs returns the logs of database, which is a file. It has none unless it is a database.
func (r *Request) listLogs(ctx context.Context, database *resource) (logs []*resource, err error) {
	for _, suffix := range api.DatabaseLogSuffixes {
		if api.ValidatePath(database.path+suffix) != nil {
			continue
		}
		log, err := r.describePath(ctx, database.path+suffix, true)
		isLog := err == nil && log.File != nil && log.File.Kind == api.KindFile
		if isLog {
			isLog, err = r.isDatabaseLog(ctx, database, path.Base(log.path))
		}
		if err != nil {
			return nil, err
		}
		if isLog {
			logs = append(logs, log)
		}
	}
	return logs, nil
}

// newLogMoves returns the operations that give logs, which belong to database, to the database at selected.
func newLogMoves(database *resource, logs []*resource, selected destination) (operations []api.Operation) {
	for _, log := range logs {
		operations = append(operations, newMoveOperation(log, selected.ParentID, path.Base(selected.path)+strings.TrimPrefix(log.path, database.path)))
	}
	return operations
}

// planLogMoves returns the operations that make the logs of source follow it to selected, if it is an unseen database.
func (r *Request) planLogMoves(ctx context.Context, source *resource, selected destination) ([]api.Operation, error) {
	if source.isDirectory() || r.hasSeen(source) {
		return nil, nil
	}
	logs, err := r.listLogs(ctx, source)
	return newLogMoves(source, logs, selected), err
}

// planLogPreservation returns the operations that make a conflict copy of replaced with its logs, if the device has written those.
// Nothing tells whether such a log belongs to the old or the new version, and the wrong one would corrupt the database.
func (r *Request) planLogPreservation(ctx context.Context, replaced *resource) ([]api.Operation, error) {
	logs, err := r.listLogs(ctx, replaced)
	logs = slices.DeleteFunc(logs, func(log *resource) bool { return log.File.Size == 0 || !log.IsSeen })
	if err != nil || len(logs) == 0 {
		return nil, err
	}
	conflictCopy, err := r.findConflictCopy(ctx, replaced, false)
	if err != nil {
		return nil, err
	}
	selected := destination{conflictCopy, replaced.File.FileID}
	return append(newLogMoves(replaced, logs, selected), selected.addressOperation(newCopyOperation(replaced.File))), nil
}

// hasFollowedDatabase reports whether the log that was at source is already at requested, where planLogMoves has put it.
func hasFollowedDatabase(source, requested *resource) bool {
	return source.File == nil && source.Moved != nil && source.Moved.Path == requested.path && names.IsDatabaseLog(source.path)
}
