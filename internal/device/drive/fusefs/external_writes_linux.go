package fusefs

import "github.com/tessera-drive/tessera/internal/device/localfs"

// Open drops the kernel's attributes and pages of a file that this mount has not written. The engine may be about to hash
// the writes of a passthrough descriptor of an earlier mount, which reach the backing file without a request.
func (e engineFilesystem) Open(filePath string) (localfs.File, error) {
	if target := e.findNode(filePath); target != nil && !target.hasHadWriter.Load() {
		e.volume.filesystem.invalidations.add(invalidation{nodeID: target.id, includesContent: true})
	}
	return e.Filesystem.Open(filePath)
}
