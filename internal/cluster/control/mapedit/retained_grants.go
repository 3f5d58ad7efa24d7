package mapedit

import (
	"maps"
)

func (b *Builder) retainGrant(digest uint64) {
	retained := make(map[uint64]uint64, len(b.RetainedGrants)+1)
	maps.Copy(retained, b.RetainedGrants)
	retained[digest] = b.GetHistoryNumber() + 1
	b.RetainedGrants = retained
}
