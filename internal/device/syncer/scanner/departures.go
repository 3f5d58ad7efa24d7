package scanner

import (
	"iter"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Departure describes a locally deleted entry, so that it can be recognized wherever it has moved.
type Departure struct {
	Identity, Device uint64
	// FileID, Name and Path are those on the server. Path is relative to the synced directory.
	FileID     api.FileID
	Name, Path string
	// Stamp is zero unless the entry is a file.
	Stamp Stamp
	// IsUserData is false for a directory, and for a file that applications delete by themselves. The caller of DescribeDeparture sets it.
	IsUserData bool
	mountID    uint64
	// isOnDemand means that the entry was in the backing directory of a drive.
	isOnDemand bool
	// linkCount is 0 if the entry left before the first scan.
	linkCount uint32
	// presenceTime is when the entry had not yet left, in Unix nanoseconds.
	presenceTime int64
}

// Stamp is what a move to another volume keeps of a file.
type Stamp struct{ Size, ModifiedTime int64 }

const maxTimeGranularity = 2 * time.Second

// ListRoundings returns s, and what volumes with coarser timestamps make of it.
func (s Stamp) ListRoundings() []Stamp {
	roundings := []Stamp{s}
	for _, granularity := range [...]time.Duration{maxTimeGranularity, time.Second, 10 * time.Millisecond, time.Microsecond, 100 * time.Nanosecond} {
		if remainder := s.ModifiedTime % int64(granularity); remainder != 0 {
			roundings = append(roundings, Stamp{s.Size, s.ModifiedTime - remainder}, Stamp{s.Size, s.ModifiedTime - remainder + int64(granularity)})
		}
	}
	return roundings
}

// GetBucket differs by at most 1 between a stamp and its roundings.
func (s Stamp) GetBucket(offset int64) Stamp {
	return Stamp{s.Size, s.ModifiedTime/int64(maxTimeGranularity) + offset}
}

// DescribeDeparture takes a node that is deleted locally.
func (s *Scanner) DescribeDeparture(node *tree.Node) Departure {
	departure := s.describeIdentity(node.Fingerprint.Identity)
	departure.FileID, departure.Name, departure.Path = node.FileID, node.Remote.Name, node.GetPath(tree.Remote)
	volume := node.Remote.Parent
	for volume.Local == nil && volume.Remote != nil {
		volume = volume.Remote.Parent
	}
	for departure.Device = volume.Device; volume.ID != tree.RootID && volume.Local != nil && !volume.HasFlag(tree.MountPoint); {
		volume = volume.Local.Parent
	}
	departure.mountID, departure.isOnDemand = s.verifiedMounts[volume].id, s.Stubs != nil
	if node.Kind == localfs.KindFile {
		departure.Stamp = Stamp{node.Synced.Size, node.Synced.ModifiedTime}
	}
	return departure
}

func (s *Scanner) describeIdentity(identity uint64) Departure {
	return Departure{Identity: identity, linkCount: s.linkCounts[identity], presenceTime: s.GetPresenceTime()}
}

// IsMove reports whether info, which matches d and is never uploaded, may come from a move. Otherwise it is an older link or a copy.
// ancestorChangeTime is the latest ctime of the directories that a move to it would have changed.
func (d Departure) IsMove(info localfs.Info, ancestorChangeTime int64) bool {
	if info.Identity != d.Identity {
		return info.HasWeakIdentity || max(ancestorChangeTime, info.ChangeTime) >= d.presenceTime
	}
	if info.LinkCount == 0 || d.linkCount > 0 { // The count does not depend on the clock of a file server.
		return info.LinkCount == 0 || info.LinkCount >= d.linkCount
	}
	return info.HasWeakIdentity || ancestorChangeTime >= d.presenceTime
}

// WasPresentAfter reports whether the entry had not yet left at a time in Unix nanoseconds. What was last written then is not its destination.
func (d Departure) WasPresentAfter(changeTime int64) bool { return d.presenceTime > changeTime }

// DepartureIndex finds the departures that an entry on disk may continue.
type DepartureIndex struct {
	byIdentity map[uint64]Departure
	byBucket   map[Stamp][]Departure
}

// NewDepartureIndex indexes departures.
func NewDepartureIndex(departures []Departure) DepartureIndex {
	index := DepartureIndex{map[uint64]Departure{}, map[Stamp][]Departure{}}
	for _, departure := range departures {
		if index.byIdentity[departure.Identity] = departure; departure.Stamp != (Stamp{}) {
			bucket := departure.Stamp.GetBucket(0)
			index.byBucket[bucket] = append(index.byBucket[bucket], departure)
		}
	}
	return index
}

// ListMatches yields the departures that have the identity of info, or its size and mtime on another mount, which no rename reaches.
// Nor does a rename enter or leave the backing directory of a drive. isOnDemand means that info is in one.
func (x DepartureIndex) ListMatches(info localfs.Info, isOnDemand bool) iter.Seq[Departure] {
	return func(yield func(Departure) bool) {
		if departure, isFound := x.byIdentity[info.Identity]; isFound && (departure.Device == 0 || departure.Device == info.Device) && !yield(departure) {
			return
		}
		stamp := Stamp{info.Size, info.ModifiedTime}
		for offset := int64(-1); offset <= 1 && info.Kind == localfs.KindFile; offset++ {
			for _, departure := range x.byBucket[stamp.GetBucket(offset)] {
				mayBeMove := isOnDemand || departure.isOnDemand || info.HasWeakIdentity || info.Device != departure.Device || info.MountID != departure.mountID
				if mayBeMove && slices.Contains(departure.Stamp.ListRoundings(), stamp) && !yield(departure) {
					return
				}
			}
		}
	}
}
