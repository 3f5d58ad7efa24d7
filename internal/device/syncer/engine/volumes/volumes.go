// Package volumes maps the local tree to volumes, their capabilities and their staging areas.
// Its reads of a node fail with localfs.ErrChanged unless the entry is as the last scan found it.
package volumes

import (
	"errors"
	"io"

	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/retention"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
	"github.com/tessera-drive/tessera/internal/device/syncer/staging"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Config holds the dependencies of a Table.
type Config struct {
	Trees               *tree.Tree
	Scanner             *scanner.Scanner
	Retained            *retention.Store
	Filesystem          localfs.Filesystem
	AllowsUnsafeRenames bool
	Accesses            interface {
		WatchDirectory(path string, identity uint64)
	}
}

// Table knows the volume of each local directory, and reads local entries as the local tree has them.
type Table struct {
	Config
	mountPoints  tree.Set
	capabilities map[mountKey]localfs.Capabilities
}

// NewTable returns a Table that tracks no node yet.
func NewTable(config Config) *Table {
	return &Table{Config: config, mountPoints: tree.Set{}, capabilities: map[mountKey]localfs.Capabilities{}}
}

// ErrUnsafeRenames is the result of CheckExclusiveRename.
var ErrUnsafeRenames = errors.New("this volume has neither hard links nor a rename that refuses to overwrite, so a download could destroy a file that is saved at the same moment; " +
	`sync to another volume, upload this one with "tessera import DIRECTORY REMOTE", or accept the risk with --allow-unsafe-renames`)

// mountKey identifies one mount of a volume.
type mountKey struct {
	volumePath string
	mountID    uint64
}

// GetCapabilities returns those of the volume of the directory parent. Each mount is probed until that has succeeded once.
func (v *Table) GetCapabilities(parent *tree.Node) (localfs.Capabilities, error) {
	key := mountKey{v.GetVolumePath(parent), v.Scanner.GetMountID(v.FindVolume(parent))}
	if capabilities, isKnown := v.capabilities[key]; isKnown {
		return capabilities, nil
	}
	capabilities, err := v.Filesystem.ProbeCapabilities(localfs.JoinPath(key.volumePath, names.StateDirectory))
	if err == nil {
		v.capabilities[key] = capabilities
	}
	return capabilities, err
}

// CheckExclusiveRename returns ErrUnsafeRenames if the local or remote location of node is on a volume without an exclusive rename.
func (v *Table) CheckExclusiveRename(node *tree.Node) error {
	for _, entry := range [...]*tree.Entry{node.Local, node.Remote} {
		if entry == nil || v.AllowsUnsafeRenames {
			continue
		}
		if capabilities, err := v.GetCapabilities(entry.Parent); err != nil {
			return err
		} else if !capabilities.HasExclusiveRename {
			return ErrUnsafeRenames
		}
	}
	return nil
}

// FindVolume returns the root of the volume of the local directory parent, or of its nearest local ancestor.
func (v *Table) FindVolume(parent *tree.Node) *tree.Node {
	for parent.Local == nil {
		parent = parent.Remote.Parent
	}
	for parent.ID != tree.RootID && !parent.HasFlag(tree.MountPoint) {
		parent = parent.Local.Parent
	}
	return parent
}

// ListVolumes returns the mount points in ID order, and then the root.
func (v *Table) ListVolumes() []*tree.Node {
	return append(v.ListMountPoints(), v.Trees.Root())
}

// ListMountPoints returns the roots of the nested volumes in ID order.
func (v *Table) ListMountPoints() []*tree.Node { return tree.ListSortedNodes(v.mountPoints) }

// TrackMountPoint follows every change of node.
func (v *Table) TrackMountPoint(node *tree.Node) {
	v.mountPoints.SetMembership(node, node.Local != nil && node.HasFlag(tree.MountPoint))
}

// AddMountPoint takes a directory at which a scan has found another volume than before.
func (v *Table) AddMountPoint(node *tree.Node) { v.mountPoints[node] = struct{}{} }

// GetVolumePath returns the path of the volume of the directory parent.
func (v *Table) GetVolumePath(parent *tree.Node) string {
	return v.FindVolume(parent).GetPath(tree.Local)
}

// ReadHeader fills as much of header as it can read from the file at filePath, and returns that number of bytes.
func (v *Table) ReadHeader(filePath string, header []byte) (count int) {
	if file, err := v.Filesystem.Open(filePath); err == nil {
		count, _ = file.ReadAt(header, 0) // A short header has no signature.
		file.Close()
	}
	return count
}

// StatNode returns localfs.ErrChanged unless the local entry of node is as it was scanned.
func (v *Table) StatNode(node *tree.Node) (localfs.Info, error) {
	return localfs.StatExpected(v.Filesystem, node.GetPath(tree.Local), node.Fingerprint)
}

// GetStagingArea returns the area on the volume of parent.
func (v *Table) GetStagingArea(parent *tree.Node) staging.Area {
	return staging.Area{Filesystem: v.Filesystem, VolumePath: v.GetVolumePath(parent), Retention: v.Retained, WatchDirectory: v.Accesses.WatchDirectory}
}

// ListStagingAreas returns the area of each volume.
func (v *Table) ListStagingAreas() (areas []staging.Area) {
	for _, volume := range v.ListVolumes() {
		areas = append(areas, v.GetStagingArea(volume))
	}
	return areas
}

// VerifyDirectory returns localfs.ErrChanged unless the directory is where the local tree has it.
func (v *Table) VerifyDirectory(directory *tree.Node) error {
	_, err := v.StatNode(directory)
	return err
}

// VerifyAbsence is the last check before a deletion is committed. It returns an
// error unless the directory of location is intact, and has no unscanned entry there.
func (v *Table) VerifyAbsence(location tree.Location) error {
	if location.Parent.Local == nil {
		return nil
	}
	if err := errors.Join(v.Scanner.GetListingError(location.Parent), v.VerifyDirectory(location.Parent)); err != nil {
		return err
	}
	entryPath := location.GetPath(tree.Local)
	if info, err := v.Filesystem.Stat(entryPath); err != nil && !localfs.IsAbsent(err) {
		return err
	} else if err == nil && v.Scanner.IsSyncable(entryPath, info) && !v.Trees.IsOccupied(tree.Local, location) {
		return localfs.ErrChanged
	}
	return nil
}

// OpenLocalFile returns localfs.ErrChanged unless the file of node is as it was scanned.
func (v *Table) OpenLocalFile(node *tree.Node) (localfs.File, error) {
	return localfs.OpenExpected(v.Filesystem, node.GetPath(tree.Local), node.Fingerprint)
}

// ReadLocalFile returns the bytes of a small file, or localfs.ErrChanged unless it is as it was scanned.
func (v *Table) ReadLocalFile(node *tree.Node) ([]byte, error) {
	file, err := v.OpenLocalFile(node)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, node.Local.Size))
}

// ReadDatabaseHeader returns zeros for what it cannot read.
func (v *Table) ReadDatabaseHeader(location tree.Location) (header names.DatabaseHeader) {
	v.ReadHeader(location.GetPath(tree.Local), header[:])
	return header
}

// IsLocalDatabase reports whether the local file of node starts like a database that has logs.
func (v *Table) IsLocalDatabase(node *tree.Node) bool {
	return node.Kind == localfs.KindFile && node.Local != nil && names.HasDatabaseSignature(v.ReadDatabaseHeader(node.Local.Location))
}

// CheckScanned returns localfs.ErrChanged if the subtree root has a change that no scan has found yet, as with polling.
func (v *Table) CheckScanned(root *tree.Node) error {
	for _, directory := range v.Trees.ListSubtree(tree.Local, root) {
		if !directory.IsDirectory() || v.Scanner.GetListingError(directory) != nil {
			continue
		}
		directoryPath := directory.GetPath(tree.Local)
		entries, err := v.Filesystem.ReadDirectory(directoryPath)
		if localfs.IsAbsent(err) {
			return localfs.ErrChanged
		}
		for _, entry := range entries {
			child := v.Trees.FindChild(tree.Local, tree.Location{Parent: directory, Name: entry.Name})
			isKnown := child != nil && child.Fingerprint == entry.Fingerprint() || v.Scanner.HasOmittedEntry(directory, entry.Name)
			if !isKnown && v.Scanner.IsSyncable(directoryPath+"/"+entry.Name, entry) {
				return localfs.ErrChanged
			}
		}
	}
	return nil
}
