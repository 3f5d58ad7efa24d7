package httpapi

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestPutCreatesAConflictCopyInOneCommit(t *testing.T) {
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	_, prefix := owner.createNamespace()
	originalID := owner.send("PUT", prefix+"/files/original", "first", "If-None-Match", "*").requireJSON(201)["file_id"].(string)
	for _, invalidID := range []string{"999", "-1", "original"} {
		owner.send("PUT", prefix+"/files/copy?conflict_of="+invalidID, "second", "If-None-Match", "*").requireStatus(400)
	}
	owner.send("PUT", prefix+"/files/copy?conflict_of="+originalID, "second", "If-None-Match", "*").requireStatus(201)

	owner.send("GET", prefix+"/files/copy", nil).requireContent(200, 2, []byte("second"))
	require.Equal(t, originalID, owner.send("GET", prefix+"/stat?path=copy", nil).requireJSON(200)["conflict_of"])
	require.Len(t, owner.send("GET", prefix+"/conflicts", nil).requireJSON(200)["conflicts"], 1)
}

func TestFileWritesOfAnotherHistoryAreRefused(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	owner := newAdministrator(t, cluster)
	owner.transport.ExpectContinueTimeout = testcluster.Timeout
	id, prefix := owner.createNamespace()
	getHistoryID := func() string { return owner.send("GET", prefix, nil).requireJSON(200)["history_id"].(string) }
	path, oldID := prefix+"/files/script", getHistoryID()
	owner.send("PUT", path, "first", "If-None-Match", "*", "Tessera-History-Id", oldID).requireStatus(201)

	body, bodyWriter := io.Pipe()
	replies := make(chan reply, 1)
	go func() {
		received, _ := owner.trySend("PUT", path, body, "If-Match", `"1"`, "Tessera-History-Id", oldID, "Expect", "100-continue")
		replies <- received
	}()
	_, err := bodyWriter.Write([]byte("started in the old history"))
	require.NoError(t, err)
	recovered, err := cluster.Admin.ForceRecover(t.Context(), api.ForceRecoverRequest{AcceptDataLoss: true, Force: true})
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the gateway has the new history ID", func() bool { return getHistoryID() == recovered.HistoryID })
	require.NoError(t, bodyWriter.Close())
	require.Equal(t, "history_mismatch", (<-replies).requireJSON(409)["code"])

	for _, method := range []string{"PUT", "DELETE"} {
		require.Equal(t, "history_mismatch", owner.send(method, path, nil, "If-Match", `"1"`, "Tessera-History-Id", oldID).requireJSON(409)["code"])
	}
	namespace, err := api.ParseNamespaceID(id)
	require.NoError(t, err)
	_, err = cluster.Admin.Save(t.Context(), namespace, client.SaveRequest{Path: "script", BaseRevision: 1, HistoryID: oldID, Source: strings.NewReader("")})
	require.Equal(t, api.CodeHistoryMismatch, api.GetCode(err))
	owner.send("GET", path, nil).requireContent(200, 1, []byte("first"))
	owner.send("DELETE", path, nil, "If-Match", `"1"`, "Tessera-History-Id", recovered.HistoryID).requireStatus(200)
}
