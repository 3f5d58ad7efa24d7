package segment

import (
	"cmp"
	"errors"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/index"
)

// Pin reports whether the store holds a durable block with the hash and size of ref. If so, it
// raises the block's stamp to epoch, restores it from the trash and cancels a prepared drop.
// It may read the index and check the segment's file.
func (s *Store) Pin(ref block.Ref, epoch uint64) bool {
	// Compaction may move the record and delete its segment meanwhile.
	for checked, isIntact := (*segmentFile)(nil), false; ; {
		var trusted *segmentFile
		if isIntact {
			trusted = checked
		}
		isPinned, unchecked, err := s.pinEntry(s.index.Update, ref, epoch, trusted)
		if errors.Is(err, errTrashMarked) {
			isPinned, unchecked, _ = s.pinEntry(s.updateForRestoration, ref, epoch, trusted)
		}
		if unchecked == nil || unchecked == checked {
			return isPinned
		}
		checked, isIntact = unchecked, s.checkDirectory() == nil && s.verifyIdentity(unchecked)
	}
}

// TryPin is Pin for a caller that must not block. It has no effect unless isDone.
func (s *Store) TryPin(ref block.Ref, epoch uint64) (isPinned, isDone bool) {
	isPinned, unchecked, err := s.pinEntry(s.index.TryUpdate, ref, epoch, nil)
	return isPinned, unchecked == nil && !errors.Is(err, index.ErrWouldBlock) && !errors.Is(err, errTrashMarked)
}

// pinEntry returns the block's segment instead of a pin, unless that is trusted or was verified recently.
func (s *Store) pinEntry(update func(block.Hash, func(*index.Entry)) error, ref block.Ref, epoch uint64,
	trusted *segmentFile,
) (isPinned bool, unchecked *segmentFile, err error) {
	if s.directoryError.Load() != nil {
		return false, nil, nil
	}
	var restorationError error
	err = update(ref.Hash, func(found *index.Entry) {
		if found.Size == 0 || found.Size != ref.Size || found.HasAnyFlag(index.FlagUnreadable) {
			return
		}
		file := s.files.get(found.SegmentID)
		if intactSize := file.intactSize.Load(); intactSize != nil {
			isPinned = getRecord(found).getEnd() <= *intactSize
		} else if isPinned = file == trusted || file.isRecentlyVerified(); !isPinned {
			unchecked = file
		}
		if isPinned && found.HasAnyFlag(index.FlagTrashed) && !s.admitRestoration(ref.Hash) {
			isPinned, restorationError = false, errTrashMarked
		}
		if isPinned {
			raiseStamp(found, epoch)
			found.Flags, found.TrashTime = 0, 0
		}
	})
	return isPinned, unchecked, cmp.Or(err, restorationError)
}

// PinVerified is Pin on the further condition that the copy on the device passes its checksum, and that a restart would find it.
func (s *Store) PinVerified(ref block.Ref, epoch uint64) bool {
	// The pin comes last, so that the stamp is on the entry that exists after any quarantine.
	return s.viewBlock(ref.Hash, s.files.readUncachedAt, func(Block) {}) == nil && s.verifyFileOf(ref.Hash) && s.Pin(ref, epoch)
}
