package localfs

import (
	"errors"
	"io/fs"
	"syscall"
	"time"
)

// Capabilities are the properties of a volume that only a write can show.
type Capabilities struct {
	// HasExclusiveRename means that Filesystem.Rename cannot replace a file that is created during the call.
	HasExclusiveRename bool
	// HasChangeTimes means that the ctime shows a write whose mtime was reset.
	HasChangeTimes bool
}

// probeTime is 2001-09-09, which FAT can store.
var probeTime = time.Unix(1e9, 0)

func (p *portableRoot) ProbeCapabilities(directoryPath string) (capabilities Capabilities, err error) {
	if err := MakeDirectories(p, directoryPath); err != nil {
		return Capabilities{}, err
	}
	firstPath, secondPath := JoinPath(directoryPath, "capability-probe-0"), JoinPath(directoryPath, "capability-probe-1")
	removeProbes := func() { _, _ = p.RemoveFile(firstPath), p.RemoveFile(secondPath) } // One of them is usually absent.
	removeProbes()
	defer removeProbes()
	file, err := p.OpenWritable(firstPath)
	if err != nil {
		return Capabilities{}, err
	} else if err := file.Close(); err != nil {
		return Capabilities{}, err
	}
	timeErr := p.root.Chtimes(firstPath, probeTime, probeTime) // libfuse 2 ignores a call that omits one of the times.
	info, err := p.Stat(firstPath)
	if err != nil {
		return Capabilities{}, err
	}
	capabilities.HasChangeTimes = timeErr != nil || info.ChangeTime > info.ModifiedTime // Without utimes, no program resets an mtime either.
	if err = p.tryExclusiveRename(firstPath, secondPath); errors.Is(err, errors.ErrUnsupported) {
		err = p.MakeHardLink(firstPath, secondPath)
	}
	if capabilities.HasExclusiveRename = err == nil; errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) {
		return capabilities, nil
	}
	return capabilities, err
}

// tryExclusiveRename returns errors.ErrUnsupported unless the platform has such a call for the volume.
func (p *portableRoot) tryExclusiveRename(oldPath, newPath string) error {
	if p.renameExclusively == nil {
		return errors.ErrUnsupported
	}
	err := p.runChecked(func() error { return p.renameExclusively(oldPath, newPath) }, oldPath, newPath)
	if errors.Is(err, syscall.EINVAL) {
		return errors.ErrUnsupported
	}
	return err
}
