package mount

import (
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/api"
)

// maxExtendedAttributeBytes bounds the names and values of one node.
const maxExtendedAttributeBytes = 1 << 20

// ErrNoAttribute means that a node has no extended attribute with the name. Its errno depends on the platform.
var ErrNoAttribute = errors.New("no such extended attribute")

func (f *Filesystem) withNode(id NodeID, use func(*node) error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	target, err := f.getNode(id)
	if err != nil {
		return err
	}
	return use(target)
}

// GetAttributes describes a node.
func (f *Filesystem) GetAttributes(id NodeID) (attributes Attributes, err error) {
	err = f.withNode(id, func(target *node) error {
		if attributes = target.getAttributes(); id == RootID {
			attributes.ModifiedTime = f.account.Identity.Time
		}
		return nil
	})
	return attributes, err
}

// ReadLink returns the target of a symlink.
func (f *Filesystem) ReadLink(id NodeID) (text string, err error) {
	err = f.withNode(id, func(target *node) error {
		if text = target.attributes.Target; target.kind != api.KindSymlink {
			return syscall.EINVAL
		}
		return nil
	})
	return text, err
}

// checkModifiable gives ESTALE for a superseded node that is not open for writing, so that the kernel looks its path up again.
func (n *node) checkModifiable() error {
	if err := n.checkWritable(); err != nil {
		return err
	} else if n.isSuperseded() && n.writerCount == 0 && n.kind != api.KindDirectory {
		return syscall.ESTALE
	}
	return nil
}

// SetAttributes changes the permissions and the mtime, where they are not nil.
// Other devices receive the mtime and the owner's execute permission of files.
func (f *Filesystem) SetAttributes(id NodeID, permissions *uint32, modifiedTime *time.Time) error {
	if modifiedTime != nil && (modifiedTime.Year() < 1678 || modifiedTime.Year() > 2261) {
		return syscall.EINVAL
	}
	return f.withNode(id, func(target *node) error {
		if err := target.checkModifiable(); err != nil {
			return err
		}
		oldAttributes := target.attributes
		if permissions != nil {
			target.setPermissions(*permissions)
			target.saveLocalAttributes()
		}
		if modifiedTime != nil {
			target.attributes.ModifiedTime = *modifiedTime
		}
		if target.kind != api.KindDirectory && target.attributes != oldAttributes && !target.isUnlinked {
			target.beginChange().markModified()
		}
		return nil
	})
}

func (n *node) saveLocalAttributes() {
	if n.change != nil {
		n.change.markUnsaved()
	}
	if !isLocalKey(n.key) && !n.isUnlinked && !n.isSuperseded() {
		n.ns.tree.SetAnnotation(annotationLocal, n.key, n.local)
	}
}

// GetExtendedAttribute returns the value of an extended attribute.
func (f *Filesystem) GetExtendedAttribute(id NodeID, name string) (value []byte, err error) {
	err = f.withNode(id, func(target *node) error {
		if value = target.local.ExtendedAttributes[name]; value == nil {
			return ErrNoAttribute
		}
		return nil
	})
	return value, err
}

// ListExtendedAttributes returns the sorted names of a node's extended attributes.
func (f *Filesystem) ListExtendedAttributes(id NodeID) (attributeNames []string, err error) {
	err = f.withNode(id, func(target *node) error {
		attributeNames = slices.Sorted(maps.Keys(target.local.ExtendedAttributes))
		return nil
	})
	return attributeNames, err
}

// SetExtendedAttribute stores value on this device, or removes the attribute if value is nil.
func (f *Filesystem) SetExtendedAttribute(id NodeID, name string, value []byte, mustExist, mustNotExist bool) error {
	return f.withNode(id, func(target *node) error {
		if err := target.checkModifiable(); err != nil {
			return err
		}
		updated, size := map[string][]byte{}, len(name)+len(value) // A checkpoint may be reading the current map.
		for otherName, otherValue := range target.local.ExtendedAttributes {
			if otherName != name {
				updated[otherName], size = otherValue, size+len(otherName)+len(otherValue)
			}
		}
		switch exists := len(updated) < len(target.local.ExtendedAttributes); {
		case mustExist && !exists:
			return ErrNoAttribute
		case mustNotExist && exists:
			return syscall.EEXIST
		case size > maxExtendedAttributeBytes:
			return syscall.ENOSPC
		case value != nil:
			updated[name] = append([]byte{}, value...)
		}
		target.local.ExtendedAttributes = updated
		target.saveLocalAttributes()
		return nil
	})
}

// GetDiskUsage describes the volume that holds writes until they are acknowledged.
func (f *Filesystem) GetDiskUsage() (vfs.DiskUsage, error) { return f.store.GetDiskUsage() }
