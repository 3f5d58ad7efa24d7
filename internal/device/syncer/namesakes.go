package syncer

import (
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
)

// namesakeIndex finds the deleted files of users that have the name of a file in another directory. Thousands may share one name.
// The departures of one search were all present at the same time.
type namesakeIndex struct {
	byName map[string][]scanner.Departure
	byPath map[string]scanner.Departure
	// The keys of bySize have no ModifiedTime. byStamp has each rounding of a stamp.
	bySize, byStamp map[namesakeKey][]scanner.Departure
}

type namesakeKey struct {
	name string
	scanner.Stamp
}

// anySize is the Size of the namesakeKey that stands for an element of byName.
const anySize = -1

func newNamesakeIndex(departures []scanner.Departure) namesakeIndex {
	index := namesakeIndex{map[string][]scanner.Departure{}, map[string]scanner.Departure{}, map[namesakeKey][]scanner.Departure{}, map[namesakeKey][]scanner.Departure{}}
	for _, departure := range departures {
		if !departure.IsUserData {
			continue
		}
		sizeKey := namesakeKey{departure.Name, scanner.Stamp{Size: departure.Stamp.Size}}
		index.byName[departure.Name], index.bySize[sizeKey] = append(index.byName[departure.Name], departure), append(index.bySize[sizeKey], departure)
		index.byPath[departure.Path] = departure
		for _, stamp := range departure.Stamp.ListRoundings() {
			stampKey := namesakeKey{departure.Name, stamp}
			index.byStamp[stampKey] = append(index.byStamp[stampKey], departure)
		}
	}
	return index
}

// takeByStamp returns and removes the departures that have the name, size and mtime of info.
func (x namesakeIndex) takeByStamp(info localfs.Info) []scanner.Departure {
	key := namesakeKey{info.Name, scanner.Stamp{Size: info.Size, ModifiedTime: info.ModifiedTime}}
	defer delete(x.byStamp, key)
	return x.byStamp[key]
}

// listPossibleSources returns the departures that may have become info under another identity, and a key for that list.
// An inode that was here before they left can only have received a copy, which has the size of its source.
func (x namesakeIndex) listPossibleSources(info localfs.Info) (namesakeKey, []scanner.Departure) {
	departures := x.byName[info.Name]
	switch {
	case len(departures) == 0 || departures[0].WasPresentAfter(info.ChangeTime):
		return namesakeKey{}, nil
	case info.BirthTime != 0 && departures[0].WasPresentAfter(info.BirthTime):
		key := namesakeKey{info.Name, scanner.Stamp{Size: info.Size}}
		return key, x.bySize[key]
	}
	return namesakeKey{info.Name, scanner.Stamp{Size: anySize}}, departures
}
