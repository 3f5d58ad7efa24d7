package stub

import (
	"sync/atomic"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

const placeholderCacheLength = 16384

// placeholderCache saves reading a stub again, which its installation and its first lookup would do six times.
// A stub is never written in place, so its physical fingerprint identifies its bytes. The cache is direct-mapped, and safe for concurrent use.
type placeholderCache [placeholderCacheLength]atomic.Pointer[cachedPlaceholder]

type cachedPlaceholder struct {
	fingerprint localfs.Fingerprint
	placeholder localfs.Placeholder
}

// findPlaceholder returns nil unless the stub with the metadata physical was read recently.
func (c *placeholderCache) findPlaceholder(physical localfs.Info) *localfs.Placeholder {
	fingerprint := physical.Fingerprint()
	if cached := c[fingerprint.Identity%placeholderCacheLength].Load(); cached != nil && cached.fingerprint == fingerprint {
		return new(cached.placeholder)
	}
	return nil
}

// addPlaceholder skips a stub whose inode number or timestamps another file could repeat. placeholder may be nil.
func (c *placeholderCache) addPlaceholder(physical localfs.Info, placeholder *localfs.Placeholder) {
	if placeholder != nil && !physical.HasWeakIdentity && !physical.MayHideNextWrite() {
		c[physical.Identity%placeholderCacheLength].Store(&cachedPlaceholder{physical.Fingerprint(), *placeholder})
	}
}
