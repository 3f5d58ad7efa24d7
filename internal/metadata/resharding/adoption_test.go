package resharding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

func TestAdoptionListsOnlyTheChildrenThatNoParentHasReplaced(t *testing.T) {
	const cutVersion, laterVersion = 2<<clustermap.HistoryNumberShift + 7, 3 << clustermap.HistoryNumberShift
	child := routing.Split{ID: 10, Parent: 1, Child: 2, First: 100, Last: 200}
	grandchild := routing.Split{ID: 11, Parent: 2, Child: 3, First: 151, Last: 151}
	newRecord := func(split routing.Split) *journalpb.ChildRecord {
		return &journalpb.ChildRecord{SplitId: split.ID, Shard: uint32(split.Child), FirstId: split.First, LastId: split.Last}
	}
	newReport := func(split routing.Split, namespaceIDs ...uint64) ShardReport {
		origin := &journalpb.Origin{Record: newRecord(split), Attempt: cutVersion, IsActive: true}
		return ShardReport{Status: &journalpb.SplitStatus{Origin: origin}, NamespaceIDs: namespaceIDs}
	}
	for name, test := range map[string]struct {
		modify   func(a *Adoption)
		expected []routing.Split
	}{
		"the first ID of the range belongs to another shard": {func(*Adoption) {}, []routing.Split{child}},
		"the parent was recovered before the cut":            {func(a *Adoption) { a.RecoveryVersions[1] = cutVersion + 1 }, []routing.Split{child}},
		"the parent was recovered after the cut":             {func(a *Adoption) { a.RecoveryVersions[1] = laterVersion }, nil},
		"the parent serves without the cut":                  {func(a *Adoption) { delete(a.RecoveryVersions, 1) }, nil},
		"the child is not active":                            {func(a *Adoption) { a.Reports[2].Status.Origin.IsActive = false }, nil},
		"the child is routed":                                {func(a *Adoption) { a.Routes.Splits = []routing.Split{child} }, nil},
		"only the grandchild has a namespace": {func(a *Adoption) {
			a.Reports[2], a.Reports[3] = newReport(child), newReport(grandchild, 151)
			a.Reports[2].Status.Children = []*journalpb.ChildRecord{newRecord(grandchild)}
		}, []routing.Split{child, grandchild}},
	} {
		adoption := Adoption{Routes: routing.Table{BaseCount: 2}, Reports: map[int]ShardReport{2: newReport(child, 101)}, RecoveryVersions: map[int]uint64{1: 0}}
		test.modify(&adoption)
		require.Equal(t, test.expected, adoption.ListSplits(), name)
	}
}
