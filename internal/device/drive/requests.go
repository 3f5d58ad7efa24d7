package drive

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// The requests that a drive answers besides those of package ipc. The argument of each is a Location.Path.
const (
	Pin   ipc.Request = "pin"
	Unpin ipc.Request = "unpin"
)

// Location is a path on a drive.
type Location struct {
	Mountpoint string
	// Path starts with the name of a namespace, and is empty for the mount point.
	Path string
}

// FindLocation returns false if path, which need not exist, is on no drive. It follows symlinks.
func FindLocation(path string) (location Location, isFound bool) {
	mountpoints, _ := listMountpoints() // Without /proc, no drive can be mounted.
	if len(mountpoints) == 0 {
		return location, false
	}
	resolvedPath, err := syncer.ResolvePath(path)
	if err != nil { // As on a drive whose process has ended.
		resolvedPath, _ = filepath.Abs(path)
	}
	for _, mountpoint := range mountpoints {
		if remainder, isBeneath := strings.CutPrefix(resolvedPath+"/", mountpoint+"/"); isBeneath {
			return Location{mountpoint, strings.TrimSuffix(remainder, "/")}, true
		}
	}
	return location, false
}

// FindOverlappingDrive returns the mount point of a drive above, at or beneath path, a result of syncer.ResolvePath, or "" if there is none.
func FindOverlappingDrive(path string) string {
	mountpoints, _ := listMountpoints() // Without /proc, no drive can be mounted.
	for _, mountpoint := range mountpoints {
		if syncer.ContainsPath(mountpoint, path) || syncer.ContainsPath(path, mountpoint) {
			return mountpoint
		}
	}
	return ""
}

// SplitPath returns the name of the namespace, and the path in it, which is "." for its root.
func (l Location) SplitPath() (name, path string) {
	name, path, hasPath := strings.Cut(l.Path, "/")
	if !hasPath {
		path = "."
	}
	return name, path
}

// SendRequest returns the status of the namespace of l after request, or of the whole drive for the mount point.
func (l Location) SendRequest(request ipc.Request) (status.Report, error) {
	report, err := ipc.Send(l.Mountpoint, request.WithPath(l.Path))
	if errors.Is(err, ipc.ErrNotRunning) {
		err = fmt.Errorf(`the drive at %s is not running; "tessera mount" starts it again, and sends its unsent changes`, l.Mountpoint)
	} else if err == nil && report.Directory == "" {
		err = errors.New(report.Reason)
	}
	return report, err
}

// newRefusal returns the reply to a request that has failed.
func newRefusal(err error) status.Report { return status.Report{Reason: err.Error()} }
