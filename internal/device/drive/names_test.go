package drive

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestCreatorKeepsTheNameOfANamespace(t *testing.T) {
	names := assignNames([]api.Namespace{{ID: 1, Name: "films"}, {ID: 2, Name: "films", IsCreator: true}, {ID: 3, Name: "ads"}})
	require.Equal(t, map[api.NamespaceID]string{1: "films (0000000000000001)", 2: "films", 3: "ads"}, names)
}

func TestNamesAreValidAndDistinct(t *testing.T) {
	candidates := []string{"films", "films (0000000000000001)", "films (0000000000000002)", "a/b", "..", "", strings.Repeat("𝄞", 63)}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var namespaces []api.Namespace
		for id := range api.NamespaceID(6) {
			namespaces = append(namespaces, api.Namespace{ID: id + 1, Name: candidates[random.IntN(len(candidates))], IsCreator: random.IntN(3) == 0})
		}
		distinctNames := map[string]bool{}
		for _, name := range assignNames(namespaces) {
			require.NoError(t, api.ValidateName(name), "seed %d", seed)
			distinctNames[name] = true
		}
		require.Len(t, distinctNames, len(namespaces), "seed %d", seed)
	}
}
