package conflict

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/api"
)

func TestResolutionForEachPairOfChanges(t *testing.T) {
	changes := [...]Change{{}, {IsEdited: true}, {IsMoved: true}, {IsDeleted: true}}
	for localIndex, row := range [...][len(changes)]Resolution{
		{Merge, Merge, Merge, Delete},
		{Merge, Copy, Merge, KeepLocal},
		{Merge, Merge, Merge, KeepLocal},
		{Delete, KeepRemote, KeepRemote, Delete},
	} {
		for remoteIndex, expected := range row {
			pair := Changes{Local: changes[localIndex], Remote: changes[remoteIndex]}
			assert.Equal(t, expected, Resolve(pair), "%+v", pair)
		}
	}
	assert.Equal(t, Merge, Resolve(Changes{Local: changes[1], Remote: changes[1], HasSameContent: true}))
	assert.Equal(t, KeepSeparate, Resolve(Changes{Local: changes[1], Remote: changes[1], IsLockFile: true}))
}

func TestCopyNameIsFreeWithItsCompanions(t *testing.T) {
	taken := []string{"a (conflict ana mac 2027-01-08).db", "a (conflict ana mac 2027-01-08 2).db-wal"}
	name := FindCopyName("a.db", api.Identity{User: "ana", DeviceName: "mac"}, time.Date(2027, 1, 8, 0, 0, 0, 0, time.UTC), func(name string) bool { return slices.Contains(taken, name) })
	assert.Equal(t, "a (conflict ana mac 2027-01-08 3).db", name)
}
