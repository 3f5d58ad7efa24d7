package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testcluster"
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
