package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestGCRequestWithTheKeyOfAnEndedCycleRunsAgain(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{Settings: map[string]string{"gc.grace_period": "0s"}})
	owner, previousEpoch := newAdministrator(t, cluster), any(0.0)
	for range 3 {
		epoch := owner.send("POST", "/v1/gc/runs", nil, "Idempotency-Key", "nightly").requireJSON(200)["epoch"]
		require.Greater(t, epoch, previousEpoch)
		previousEpoch = epoch
	}
}
