package tree

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// IsStub reports whether the local entry of n is a stub.
func (n *Node) IsStub() bool { return n.Local != nil && n.HasFlag(Placeholder) }

// IsPinned reports whether n or an ancestor has the flag Pinned. It follows the local entry of each node, or else the remote one.
func (n *Node) IsPinned() bool {
	for visitCount := 0; !n.HasFlag(Pinned); visitCount++ {
		entry := cmp.Or(n.Local, n.Remote)
		if n.ID == RootID || entry == nil || visitCount > api.MaxPathBytes { // Entries of both sides can form a cycle.
			return false
		}
		n = entry.Parent
	}
	return true
}

// GetStubKey returns a hash of the revision that placeholder names.
func GetStubKey(placeholder localfs.Placeholder) uint32 {
	encoded := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), uint64(placeholder.FileID)), uint64(placeholder.Revision))
	return crc32.Update(placeholder.HistoryKey, crc32.IEEETable, encoded)
}

// SetPlaceholder records that the local file of n is a stub, or with nil that it is complete. A stub has a checksum, so it needs no verification.
func (n *Node) SetPlaceholder(placeholder *localfs.Placeholder) {
	if placeholder != nil || n.HasFlag(Placeholder) {
		n.SetFlag(PresumedUnwritten, false)
	}
	if n.SetFlag(Placeholder, placeholder != nil); placeholder != nil {
		n.StubKey, n.Verification = GetStubKey(*placeholder), Verified
	}
}

// HasKnownData reports whether the local entry of n has the data of its synced or its remote entry.
func (n *Node) HasKnownData() bool {
	return n.Synced != nil && n.Local.HasSameData(n.Synced.Content) || n.Remote != nil && n.Local.HasSameData(n.Remote.Content)
}
