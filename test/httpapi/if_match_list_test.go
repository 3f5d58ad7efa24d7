package httpapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestWriteEvaluatesAnIfMatchList(t *testing.T) {
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{}))
	for _, request := range []struct {
		method string
		body   any
	}{{"PUT", "small"}, {"PUT", make([]byte, 3<<20)}, {"DELETE", nil}} {
		_, prefix := owner.createNamespace()
		sendRequest := func(ifMatch, key string) reply {
			return owner.send(request.method, prefix+"/files/cut", request.body, "If-Match", ifMatch, "Idempotency-Key", key)
		}
		owner.createFile(prefix, "other", "")
		owner.createFile(prefix, "cut", "first")
		for index, ifMatch := range []string{`"1", "3"`, `"0", W/"2"`, `"1,2"`} {
			sendRequest(ifMatch, fmt.Sprint(index)).requireProblem(412, "conflict")
		}
		const matchingList = `"1", , W/"7","2", "3", "other"`
		result := sendRequest(matchingList, "key").requireJSON(200)
		require.Equal(t, result, sendRequest(matchingList, "key").requireJSON(200))
		sendRequest(`"1", "3"`, "key").requireProblem(422, "idempotency_key_reused")
	}
}
