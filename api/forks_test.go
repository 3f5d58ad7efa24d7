package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestFindForkSeq(t *testing.T) {
	current := api.ForkList{HistoryID: "third", Forks: []api.Fork{{HistoryID: "second", Seq: 90}, {HistoryID: "first", Seq: 50}}}
	for name, test := range map[string]struct {
		former  api.ForkList
		seq     api.Seq
		isFound bool
	}{
		"parent":          {api.ForkList{HistoryID: "second", Forks: current.Forks[1:]}, 90, true},
		"grandparent":     {api.ForkList{HistoryID: "first"}, 50, true},
		"earlier sibling": {api.ForkList{HistoryID: "other", Forks: []api.Fork{{HistoryID: "first", Seq: 30}}}, 30, true},
		"later sibling":   {api.ForkList{HistoryID: "other", Forks: []api.Fork{{HistoryID: "first", Seq: 70}}}, 50, true},
		"unrelated":       {api.ForkList{HistoryID: "other"}, 0, false},
		"same history":    {current, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			seq, isFound := current.FindForkSeq(test.former)
			require.Equal(t, test.isFound, isFound)
			require.Equal(t, test.seq, seq)
		})
	}
}
