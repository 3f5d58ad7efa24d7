package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRetryOfASupersededPurgeReturnsItsResultAfterPurgingIsDisabled(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{StorageNodeCount: 3, PartitionCount: 8, Settings: map[string]string{"purge.enabled": "true"}})
	owner := newAdministrator(t, cluster)
	_, prefix := owner.createNamespace()
	owner.createFile(prefix, "render", "first")
	owner.commit(prefix, object{"op": "put", "path": "render", "base_revision": 1}).requireStatus(200)
	body := object{
		"versions": []object{{"file_id": "2", "revision": 1}}, "confirm": true,
		"before": owner.send("GET", "/v1/me", nil).requireJSON(200)["time"], "history_id": owner.send("GET", prefix, nil).requireJSON(200)["history_id"],
	}
	expected := owner.send("POST", prefix+"/superseded/purge", body, "Idempotency-Key", "first").requireJSON(200)
	require.Len(t, expected["purged"], 1)

	_, err := cluster.Admin.UpdateSettings(t.Context(), map[string]string{"purge.enabled": "false"})
	require.NoError(t, err)
	require.Equal(t, expected, owner.send("POST", prefix+"/superseded/purge", body, "Idempotency-Key", "first").requireJSON(200))
	owner.send("POST", prefix+"/superseded/purge", body, "Idempotency-Key", "second").requireProblem(403, "forbidden")
}
