package retention

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

const (
	// volumeShareDivisor bounds the files that may still be open to a tenth of their volume.
	volumeShareDivisor = 10
	// minEvictionInterval bounds how often the retained files are sorted.
	minEvictionInterval = time.Second
)

// volume has the totals of the entries on one volume. A file that is waiting for its first hash, or is known to be closed, counts in neither.
type volume struct {
	localfs.Volume
	// heldBytes is the size of the files that may still be open. pinnedBytes is the part that an inexact probe did not release.
	heldBytes, pinnedBytes int64
	// needsSpace means that a write has failed for lack of space since the last eviction.
	needsSpace   bool
	evictionTime time.Time
}

func (e *entry) isHeld() bool { return e.isHashed && (!e.isHashFinal || e.isKeptForGroup) }

// countEntry adds current to the totals, or subtracts it if sign is -1.
func (v *volume) countEntry(current *entry, sign int64) {
	if current.isHeld() {
		if v.heldBytes += sign * current.size; current.hasRefusedEviction {
			v.pinnedBytes += sign * current.size
		}
	}
}

func (s *Store) getVolume(volumePath string) *volume {
	if s.volumes[volumePath] == nil {
		s.volumes[volumePath] = &volume{Volume: s.config.Filesystem.DescribeVolume(volumePath)}
	}
	return s.volumes[volumePath]
}

// RequestSpace releases every file on the volume at volumePath that seems closed. It follows a write that found that volume full.
func (s *Store) RequestSpace(volumePath string) { s.getVolume(volumePath).needsSpace = true }

// selectEvictions makes the oldest files evictable on each volume where they exceed the bound, or the free space.
func (s *Store) selectEvictions() {
	now := s.config.Now()
	for _, volumePath := range slices.Sorted(maps.Keys(s.volumes)) {
		current := s.volumes[volumePath]
		if current.heldBytes == 0 {
			current.needsSpace = false
		}
		if current.heldBytes == 0 || now.Before(current.evictionTime) {
			continue
		}
		current.evictionTime = now.Add(minEvictionInterval)
		limit := min(current.TotalBytes/volumeShareDivisor, s.config.Filesystem.GetFreeBytes(volumePath)/2+current.heldBytes/2)
		if current.needsSpace {
			limit, current.needsSpace = 0, false
		}
		if current.heldBytes > limit {
			s.markEvictable(volumePath, current.heldBytes-limit)
		}
	}
}

// markEvictable selects the oldest files that have excessBytes together. One that has refused before does not count, and is probed again at its next poll.
func (s *Store) markEvictable(volumePath string, excessBytes int64) {
	for _, held := range s.listEntries(func(current *entry) bool { return current.VolumePath == volumePath && current.isHeld() }) {
		if excessBytes <= 0 {
			return
		}
		if !held.hasRefusedEviction {
			excessBytes -= held.size
		}
		if held.lane == nil || held.isEvictable {
			continue
		}
		if held.isEvictable = true; !held.hasRefusedEviction {
			s.unsettled[held] = struct{}{}
			held.lane.scheduleEntry(held, time.Time{})
		}
	}
}

// CheckCapacity returns an error if the volume at volumePath has no room for another file that may be open.
// Files that no probe releases, such as those of another owner, may exceed the bound while the volume has as much free space as they take.
func (s *Store) CheckCapacity(volumePath string) error {
	current := s.volumes[volumePath]
	if current == nil || current.pinnedBytes <= current.TotalBytes/volumeShareDivisor {
		return nil
	}
	if freeBytes := s.config.Filesystem.GetFreeBytes(volumePath); freeBytes != math.MaxInt64 && current.pinnedBytes <= freeBytes {
		return nil
	}
	return fmt.Errorf("replaced files that another program may still write take %s in %q, more than a tenth of the volume; free some space, close that program or restart the computer",
		humanize.Bytes(uint64(current.pinnedBytes)), getDirectory(volumePath))
}
