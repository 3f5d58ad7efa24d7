package syncer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestVerificationKeepsItsAverageRate(t *testing.T) {
	const bytesPerSecond, maxFileSize, secondCount = 1 << 20, 8 << 20, 1000
	random, pacer := rand.New(rand.NewPCG(1, 1)), verificationPacer{bytesPerSecond: bytesPerSecond}
	var admittedBytes int64
	for second := range int64(secondCount) {
		for size := random.Int64N(maxFileSize) >> random.IntN(12); pacer.admit(time.Unix(second, 0), size); size = random.Int64N(maxFileSize) >> random.IntN(12) {
			admittedBytes += max(size, minVerifiedBytes)
		}
		require.LessOrEqual(t, admittedBytes, (second+1)*bytesPerSecond+maxFileSize)
	}
	require.Greater(t, admittedBytes, int64(secondCount*bytesPerSecond*9/10))
}

func TestPartialListRemovesNoMembership(t *testing.T) {
	previous, listed := []api.Namespace{{ID: 1, Name: "old"}, {ID: 2}}, []api.Namespace{{ID: 3}, {ID: 1, Name: "new", Seq: 5}}
	require.Equal(t, []api.Namespace{{ID: 1, Name: "new"}, {ID: 2}, {ID: 3}}, mergeMemberships(previous, api.NamespaceList{Namespaces: listed, IsIncomplete: true}))
	require.Equal(t, []api.Namespace{{ID: 1, Name: "new"}, {ID: 3}}, mergeMemberships(previous, api.NamespaceList{Namespaces: listed}))
}
