package httpapi

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestUploadSurvivesThePurgeOfAFileThatSharesABlock(t *testing.T) {
	const blockSize = 4096
	owner := newAdministrator(t, testcluster.Start(t, localcluster.Options{Settings: map[string]string{"purge.enabled": "true", "block.size": "4096"}}))
	_, prefix := owner.createNamespace()
	content := make([]byte, 10<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	owner.createFile(prefix, "secret", content[:blockSize])

	finishUpload, body := owner.startUpload(prefix + "/files/unrelated")
	_, err := body.Write(content)
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the first page is staged", func() bool {
		return owner.send("POST", prefix+"/blocks/fetch", object{"blocks": []object{newRef(content[blockSize : 2*blockSize])}}).StatusCode == 200
	})
	owner.send("POST", prefix+"/purge", object{"path": "secret", "confirm": true}).requireStatus(200)
	finishUpload().requireStatus(201)
	owner.send("GET", prefix+"/files/unrelated", nil).requireContent(200, 3, content)
}
