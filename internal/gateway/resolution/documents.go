// Package resolution plans the commits that end supersession marks, for the browser and the SDK alike.
// It works on documents: a package, a file with its companions, or any other file or symlink.
package resolution

import (
	"context"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// Namespace reads one namespace for one caller.
type Namespace struct {
	Shards *shard.Client
	Scope  shard.Scope
	// ReadHeader returns the first api.DatabaseHeaderSize bytes of file, or all of a shorter one.
	ReadHeader func(ctx context.Context, file api.FileInfo) ([]byte, error)
}

// SetDocuments sets the Document of each mark in conflicts. A log whose header is unreadable counts as a document of its own.
func (n Namespace) SetDocuments(ctx context.Context, conflicts []api.Conflict) {
	hasFailed := false // After one failure, a storage outage delays the listing no further.
	for index := range conflicts {
		mark := &conflicts[index]
		if mark.Kind != api.ConflictSuperseded {
			continue
		}
		mark.Document = getPackageOrOwnPath(mark.Copy)
		if primaryPath := getPrimaryPath(mark.Copy.Path); mark.Document == mark.Copy.Path && primaryPath != mark.Copy.Path && !hasFailed {
			root, err := n.findSupersededRoot(ctx, mark)
			if hasFailed = err != nil; !hasFailed && root.FileID != mark.Original.FileID {
				mark.Document = primaryPath
			}
		}
	}
}

// getPackageOrOwnPath returns the path of the outermost package that is or contains file, or else that of file.
func getPackageOrOwnPath(file api.FileInfo) string {
	components := strings.Split(file.Path, "/")
	if index := slices.IndexFunc(components[:len(components)-1], names.IsPackage); index >= 0 {
		return strings.Join(components[:index+1], "/")
	}
	return file.Path
}

func getPrimaryPath(filePath string) string {
	directory, name := path.Split(filePath)
	return directory + companions.GetPrimaryName(name)
}

// findEntry returns a zero FileID if selector names no readable entry.
func (n Namespace) findEntry(ctx context.Context, selector shard.Selector) (api.FileInfo, error) {
	file, err := n.Shards.StatFile(ctx, n.Scope, selector)
	if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged || code == api.CodeInvalidPath {
		return api.FileInfo{}, nil
	}
	return file, err
}

// findSupersededRoot returns the package or primary file of the superseded revision, or else that revision, as of mark.SupersededSeq.
func (n Namespace) findSupersededRoot(ctx context.Context, mark *api.Conflict) (api.FileInfo, error) {
	file, err := n.Shards.StatFile(ctx, n.Scope, shard.Selector{FileID: mark.Original.FileID, Seq: mark.SupersededSeq})
	if err != nil {
		return file, err
	}
	if packagePath := getPackageOrOwnPath(file); packagePath != file.Path {
		return n.Shards.StatFile(ctx, n.Scope, shard.Selector{Path: packagePath, Seq: mark.SupersededSeq})
	}
	if backup, err := n.findRenamedPackage(ctx, mark, file); err != nil || backup.FileID != 0 {
		return backup, err
	}
	primary, err := n.findEntry(ctx, shard.Selector{Path: getPrimaryPath(file.Path), Seq: mark.SupersededSeq})
	if err != nil || primary.Kind != api.KindFile || primary.FileID == file.FileID {
		return file, err
	}
	if isCompanion, err := n.confirmCompanion(ctx, path.Base(file.Path), []api.FileInfo{primary}, file); err != nil || !isCompanion {
		return file, err
	}
	return primary, nil
}

// findRenamedPackage returns the ancestor of file that was a package when the superseded revision was saved, or a zero FileID.
// An application may rename a package to a backup name, without its extension, before it replaces it.
func (n Namespace) findRenamedPackage(ctx context.Context, mark *api.Conflict, file api.FileInfo) (api.FileInfo, error) {
	saved, err := n.findEntry(ctx, shard.Selector{FileID: file.FileID, Seq: mark.SupersededRevision})
	if err != nil || getPackageOrOwnPath(saved) == saved.Path || mark.Copy.FileID == file.FileID {
		return api.FileInfo{}, err
	}
	root, err := n.findEntry(ctx, shard.Selector{Path: getPackageOrOwnPath(saved), Seq: mark.SupersededRevision})
	if err == nil && root.FileID != 0 {
		root, err = n.findEntry(ctx, shard.Selector{FileID: root.FileID, Seq: mark.SupersededSeq})
	}
	if !strings.HasPrefix(file.Path, root.Path+"/") {
		return api.FileInfo{}, err
	}
	return root, err
}

func (n Namespace) confirmCompanion(ctx context.Context, name string, primaryVersions []api.FileInfo, siblingVersions ...api.FileInfo) (bool, error) {
	if !strings.HasPrefix(name, companions.GetPrimaryName(name)) {
		return true, nil // A part of a shapefile.
	}
	return api.ConfirmDatabaseLog(name, primaryVersions, siblingVersions, func(file api.FileInfo) ([]byte, error) { return n.ReadHeader(ctx, file) })
}

// listTree returns root and everything beneath it as of seq, parents first, with paths that start with rootPath.
func (n Namespace) listTree(ctx context.Context, root api.FileInfo, seq api.Seq, rootPath string) ([]api.FileInfo, error) {
	if root.FileID == 0 {
		return nil, nil
	}
	files := []api.FileInfo{root}
	for pagination := (shard.Pagination{Limit: api.MaxListLimit}); root.Kind == api.KindDirectory; {
		page, err := n.Shards.ListSubtree(ctx, n.Scope, shard.Selector{FileID: root.FileID, Seq: seq}, pagination)
		if err != nil {
			return nil, err
		}
		if files = append(files, page.Files...); len(files) > maxPackageEntries {
			return nil, api.NewProblem(api.CodeTooLarge, "the package %q has more than %d entries; use `tessera restore` with --revision %d", root.Path, maxPackageEntries, seq)
		}
		if pagination.Token = page.NextPageToken; pagination.Token == "" {
			break
		}
	}
	for index := range files {
		files[index].Path = rootPath + files[index].Path[len(root.Path):]
	}
	return files, nil
}
