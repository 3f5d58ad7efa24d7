package localfs

import (
	"errors"
	"io"
	"os"
	"slices"
)

// ErrUnreadableEntry is the problem of an entry for which Info.IsUnreadable is true.
var ErrUnreadableEntry = errors.New("its directory lists it, but it cannot be opened; the volume may be mounted with a character set that lacks its name")

// maxListingCount bounds the listings of one directory. A name that an application deletes and creates repeatedly rarely fails each lookup.
const maxListingCount = 8

// IsUnreadable reports whether a directory lists the entry although its lookup finds nothing. Only Name and Kind, KindSpecial, are set.
func (i Info) IsUnreadable() bool { return i == newUnreadableInfo(i.Name) }

func newUnreadableInfo(name string) Info { return Info{Name: name, Kind: KindSpecial} }

// statEntries lists directory. It skips an entry whose lookup fails only if a later listing shows that the entry was removed.
func statEntries(directory *os.File, statEntry func(name string) (Info, error)) ([]Info, error) {
	entryNames, err := directory.Readdirnames(-1)
	entries := make([]Info, 0, len(entryNames))
	for listingCount := 1; err == nil; listingCount++ {
		isMissing := map[string]bool{}
		for _, name := range entryNames {
			switch info, err := statEntry(name); {
			case err == nil:
				entries = append(entries, info)
			case !IsAbsent(err):
				return nil, err
			case listingCount == maxListingCount:
				entries = append(entries, newUnreadableInfo(name))
			default:
				isMissing[name] = true
			}
		}
		if len(isMissing) == 0 {
			return entries, nil
		}
		if _, err = directory.Seek(0, io.SeekStart); err == nil {
			entryNames, err = directory.Readdirnames(-1)
			entryNames = slices.DeleteFunc(entryNames, func(name string) bool { return !isMissing[name] })
		}
	}
	return nil, err
}
