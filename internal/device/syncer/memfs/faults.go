package memfs

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// AlterData durably overwrites the start of a file, without a new timestamp or a notification.
func (f FS) AlterData(filePath string, data []byte) error {
	return f.withEntry("alter", filePath, func(target slot) error {
		copy(target.inode.data, data)
		copy(target.inode.durableData, data)
		return nil
	}, localfs.KindFile)
}

// RemountVolume gives the root a new mount ID.
func (v *Volume) RemountVolume() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.root.info.MountID++
}

// RenumberInodes simulates the mount of a volume with weak identities: those of the entries beneath the root are shuffled.
func (v *Volume) RenumberInodes(random *rand.Rand) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	var inodes []*inode
	v.visitInodes(v.root, func(node *inode) { inodes, node.info.HasWeakIdentity = append(inodes, node), true })
	inodes = inodes[1:]
	slices.SortFunc(inodes, func(left, right *inode) int { return cmp.Compare(left.info.Identity, right.info.Identity) })
	random.Shuffle(len(inodes), func(left, right int) {
		inodes[left].info.Identity, inodes[right].info.Identity = inodes[right].info.Identity, inodes[left].info.Identity
	})
}
