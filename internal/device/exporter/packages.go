package exporter

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
)

var errPackageMismatch = errors.New("the files of a package are valid only together; move the local package away and repeat the command")

// checkPackage returns errPackageMismatch unless each entry in the local directory of root is that of the snapshot.
// Adding members can damage another version: in a git repository, a loose ref overrides the packed one.
func (r *run) checkPackage(ctx context.Context, root entry) error {
	localMembers := map[string]localfs.Info{}
	if err := r.collectLocalMembers(root.localPath, localMembers); err != nil || len(localMembers) == 0 {
		return err
	}
	snapshot := r.Snapshot
	snapshot.Root = root.FileInfo
	for file, err := range r.Client.ListSnapshot(ctx, snapshot) {
		if err != nil {
			return err
		}
		member := entry{FileInfo: file, localPath: r.Snapshot.GetRelativePath(file)}
		info, isPresent := localMembers[member.localPath]
		if !isPresent || file.Kind == api.KindDirectory {
			continue
		}
		if err := r.compareEntry(ctx, member, info); errors.Is(err, errOccupied) {
			return newPackageMismatch(root, member.localPath)
		} else if err != nil {
			return err
		}
		r.equalMembers.Store(member.localPath, info.Fingerprint())
		delete(localMembers, member.localPath)
	}
	for localPath := range localMembers {
		return newPackageMismatch(root, localPath)
	}
	return nil
}

func newPackageMismatch(root entry, localPath string) error {
	return fmt.Errorf("the local %q belongs to another version: %w", strings.TrimPrefix(localPath, root.localPath+"/"), errPackageMismatch)
}

// collectLocalMembers adds the files and symlinks beneath directory to members, by path.
func (r *run) collectLocalMembers(directory string, members map[string]localfs.Info) error {
	children, err := r.filesystem.ReadDirectory(directory)
	if err != nil {
		return err
	}
	for _, child := range children {
		childPath := localfs.JoinPath(directory, child.Name)
		switch {
		case names.IsDeviceLocal(child.Name):
		case child.Kind != localfs.KindDirectory:
			members[childPath] = child
		default:
			if err := r.collectLocalMembers(childPath, members); err != nil {
				return err
			}
		}
	}
	return nil
}
