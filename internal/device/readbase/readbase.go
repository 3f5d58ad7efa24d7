// Package readbase decides on which content a local save is based. It has no I/O.
//
// The server's base check protects an edit only if the base is the content that the application
// loaded. An application may read a file, close it, and save its buffer after a newer revision has
// replaced the file. The base of a save is therefore the last content that was read or written here.
package readbase

import (
	"encoding/binary"

	"github.com/tessera-drive/tessera/block"
)

// Base identifies the last content of a document that was read or written on this device.
// The values are stored. One with pinnedBit is the prefix of a content ID.
type Base uint64

const (
	// Unused means that no read or write is known. A save is based on the revision on disk.
	Unused Base = iota
	// Current means that the revision on disk was read or written.
	Current
	// outdated is an earlier state of a document without a content ID, such as a package.
	outdated

	pinnedBit Base = 1 << 63
)

// UnknownContentID is the merge base of a stale save. It differs from both versions, so they conflict.
var UnknownContentID = block.Hash{0: 1}

// Pin returns the base that is contentID, whatever is on disk. The zero ID matches no content.
func Pin(contentID block.Hash) Base {
	if contentID.IsZero() {
		return outdated
	}
	return pinnedBit | Base(binary.BigEndian.Uint64(contentID[:]))
}

// IsPinned reports whether the revision on disk has been neither read nor written since it arrived.
func (b Base) IsPinned() bool { return b > Current }

// ApplyReplacement returns the base after another device's revision has replaced previousID on disk.
func (b Base) ApplyReplacement(previousID block.Hash) Base {
	if b == Current {
		return Pin(previousID)
	}
	return b
}

// ApplyConflict returns the base after a save over previousID became a conflict copy. A losing save keeps its base.
func (b Base) ApplyConflict(previousID block.Hash) Base {
	return max(b, Current).ApplyReplacement(previousID)
}

// ApplyResolution returns the base after a user has resolved the conflict of a losing save in favour of keptID.
func ApplyResolution(keptID block.Hash) Base {
	if keptID.IsZero() {
		return Current
	}
	return Pin(keptID)
}

// IsStale reports whether a save over currentID replaces a revision that was never opened here.
func (b Base) IsStale(currentID block.Hash) bool {
	return b == outdated || b.IsPinned() && b != Pin(currentID)
}
