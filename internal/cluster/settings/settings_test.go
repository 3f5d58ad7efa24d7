package settings

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var testDelay = Duration("test.delay", time.Second, "A delay.")

func TestReplaceSetsValidValuesAndResetsOthers(t *testing.T) {
	var store Store
	require.NoError(t, store.Replace(map[string]string{"test.delay": "0s", "block.size": "2KiB"}))
	require.Zero(t, testDelay.Get(&store))
	require.Equal(t, 2048, BlockSize.Get(&store))

	require.ErrorContains(t, store.Replace(map[string]string{"future.key": "1", "block.size": "4096"}), "future.key")
	require.Equal(t, time.Second, testDelay.Get(&store))
	require.Equal(t, 4096, BlockSize.Get(&store))
}

func TestInvalidAssignmentsAreRefused(t *testing.T) {
	for _, assignment := range []string{"test.delay", "test.delay=5", "test.delay=-1s", "block.size=1", "block.size=1GiB", "block.chunker=x", "x=1"} {
		_, err := ParseAssignments([]string{assignment})
		require.Error(t, err, assignment)
	}
}

var testSize = Bytes("test.typed_size", 1, "A size for a test.")

// It is the regression test of X323.
func TestCommaIsRefusedOnlyInATypedSize(t *testing.T) {
	_, err := ParseAssignments([]string{testSize.Key + "=1,5GB"})
	require.ErrorContains(t, err, "without a comma")
	store := new(Store)
	require.NoError(t, store.Replace(map[string]string{testSize.Key: "1,000"}))
	require.EqualValues(t, 1000, testSize.Get(store))
}
