package journal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

func TestCherokeeNamesThatDifferByCaseAreEquivalent(t *testing.T) {
	const upper, lower, mixed = "\u13e3\u13b3\u13a9.txt", "\uabb3\uab83\uab79.txt", "\u13e3\uab83\uab79.TXT"
	f := newFixture(t)
	f.requireRefusal(api.CodeConflict, newPut(upper, 0, nil), newPut(lower, 0, nil))
	f.mustCommit(newPut("a/"+upper, 0, nil), newPut("b/"+lower, 0, nil))
	f.requireRefusal(api.CodeConflict, newPut("a/"+mixed, 0, nil))

	f.mustCommit(f.newSwap("a", "b")...)
	f.requireRefusal(api.CodeConflict, newPut("a/"+upper, 1, nil))
	f.mustCommit(newMove("a/"+upper, 2, "a/"+mixed))
	require.Equal(t, []string{"a@2", "a/" + mixed + "@3", "b@2", "b/" + upper + "@1"}, summarizeFiles(f.listTree(0, 1)))
	f.mustCommit(newDelete("a/"+lower, 3))
	require.Len(t, f.listHistory(shard.Selector{Path: "a/" + upper}), 3)
}
