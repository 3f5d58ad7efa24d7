//go:build unix

package localfs

import (
	"io/fs"
	"os"
	"path"
	"syscall"
)

// renameInParents calls rename with a descriptor of the parent, and the last component, of each path.
func (p *portableRoot) renameInParents(oldPath, newPath string, rename func(oldParent int, oldName string, newParent int, newName string) error) error {
	if err := p.checkAncestors(oldPath, newPath); err != nil {
		return err
	}
	var descriptors [2]int
	for index, entryPath := range [...]string{oldPath, newPath} {
		if path.Base(entryPath) == ".." {
			return &fs.PathError{Op: "rename", Path: entryPath, Err: fs.ErrInvalid}
		}
		parent, err := p.root.OpenFile(path.Dir(entryPath), os.O_RDONLY|syscall.O_DIRECTORY, 0)
		if err != nil {
			return err
		}
		defer parent.Close()
		descriptors[index] = int(parent.Fd())
	}
	if err := rename(descriptors[0], path.Base(oldPath), descriptors[1], path.Base(newPath)); err != nil {
		return &fs.PathError{Op: "rename", Path: newPath, Err: err}
	}
	return nil
}
