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
	if err != nil || root.File == nil || root.IsSeen {
		return err
	}
	return api.NewProblem(api.CodeInvalidState, "the package %q has files from another device, and is valid only as a whole; save this version under another name", rootPath)
}

// restoreDisplacedPackage gives errRestored after it has returned an unseen package to target, from which the device removed it.
func (r *Request) restoreDisplacedPackage(ctx context.Context, target *resource) error {
	if !names.IsPackage(path.Base(target.path)) {
		return nil
	}
	root, err := r.Shards.DescribePackage(ctx, r.Caller.Scope, target.path)
	if err != nil || root.File != nil || root.Displaced == nil || root.Displaced.Kind != api.KindDirectory {
		return err
	}
	return r.restoreDisplaced(ctx, &resource{root, target.path})
}

// checkDatabase refuses a change of target if that is the log of a database that the device has not seen.
// Unless isRemoval is set, that includes a displaced database, which returns when its path is created.
func (r *Request) checkDatabase(ctx context.Context, target *resource, isRemoval bool) error {
	directory, name := path.Split(target.path)
	databaseName := companions.GetPrimaryName(name)
	if !names.IsDatabaseLog(name) || databaseName == name || r.hasCurrentETag(target) {
		return nil
	}
	database, err := r.describePath(ctx, directory+databaseName, true)
	if err != nil {
		return err
	}
	unseen := database.Displaced
	if database.File != nil || isRemoval {
		unseen = database.File
	}
	if unseen == nil || r.hasSeen(database) {
		return nil
	}
	isLog, err := api.ConfirmDatabaseLog(name, []api.FileInfo{*unseen}, nil, func(file api.FileInfo) ([]byte, error) {
		return r.Files.ReadFileHeader(ctx, r.Caller, file)
	})
	if err != nil || !isLog {
		return err
	}
	return api.NewProblem(api.CodeInvalidState, "%q is the log of the database %q from another device, and a change of the log alone would corrupt it; save both files under another name",
		target.path, database.path)
}

// checkDocument refuses new content at target, or with isRemoval its deletion, if target is a part of an unseen document.
func (r *Request) checkDocument(ctx context.Context, target *resource, isRemoval bool) error {
	if err := r.checkPackage(ctx, target); err != nil {
		return err
	}
	return r.checkDatabase(ctx, target, isRemoval)
}

// planCompanionRestoration returns the operations that restore the displaced companions of the displaced version of primary.
func (r *Request) planCompanionRestoration(ctx context.Context, primary *resource) (operations []api.Operation, err error) {
	if primary.Displaced.Kind != api.KindFile {
		return nil, nil
	}
	directory, name := path.Split(primary.path)
	for _, companionName := range companions.ListCompanionNames(name) {
		if api.ValidatePath(directory+companionName) != nil {
			continue
		}
		companion, err := r.describePath(ctx, directory+companionName, true)
		if err != nil {
			return nil, err
		}
		if companion.File != nil || !companion.hasDisplaced(uploadedFile, false) {
			continue
		}
		if seq := min(primary.DisplacedSeq, companion.DisplacedSeq); max(primary.Displaced.Revision, companion.Displaced.Revision) <= seq {
			operations = append(operations, companion.planRestoration(seq)...)
		}
	}
	return operations, nil
}
