package ignore

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMoveThatChangesAMatchIsReported(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	generatePath := func(names ...string) string {
		components := make([]string, 1+random.IntN(3))
		for index := range components {
			components[index] = names[random.IntN(len(names))]
		}
		return strings.Join(components, "/")
	}
	for range 20_000 {
		line, source, target, descendant := generatePath("a", "b", "*", "**"), generatePath("a", "b"), generatePath("a", "b"), generatePath("a", "b")
		rules := ParseRules([]byte(line), nil)
		if !rules.IsIgnored(source, true) && !rules.IsIgnored(target, true) && rules.IsIgnored(source+"/"+descendant, false) != rules.IsIgnored(target+"/"+descendant, false) {
			require.True(t, rules.MayChangeBeneath(source, target), "%s: %s to %s with %s", line, source, target, descendant)
		}
	}
	require.False(t, ParseRules([]byte("*.tmp\ncache/\n/old/**/*.mov\n"), nil).MayChangeBeneath("day1", "footage/day1"))
}
