package httpapi

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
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

func TestPurgeEndsAccessToRewrittenBlocks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{Settings: map[string]string{"purge.enabled": "true"}})
	sender := cluster.Connect(cluster.AdminToken)
	namespace := cluster.CreateNamespace(sender, "project")
	announceBlock := func(path, content string) api.BlockClaim {
		streamed := block.New([]byte(content))
		tokens, err := sender.UploadBlocks(t.Context(), namespace, []block.Block{streamed})
		require.NoError(t, err)
		claim := api.BlockClaim{Ref: streamed.Ref, Token: tokens[0]}
		require.NoError(t, sender.AnnounceBlocks(t.Context(), namespace, api.Announcement{UploadID: path, Path: path, Blocks: []api.AnnouncedBlock{{BlockClaim: claim}}}))
		return claim
	}
	fetchBlock := func(claim api.BlockClaim) error {
		return sender.FetchBlocks(t.Context(), namespace, block.List{claim.Ref}, func(int, []byte) error { return nil })
	}
	rewritten, running := announceBlock("render.mov", "first header"), announceBlock("other.mov", "another render")
	_, err := sender.WriteFile(t.Context(), namespace, "render.mov", 0, []byte("final header"))
	require.NoError(t, err)
	require.NoError(t, fetchBlock(rewritten))

	_, err = sender.Purge(t.Context(), namespace, "render.mov")
	require.NoError(t, err)
	require.Equal(t, api.CodeNotFound, api.GetCode(fetchBlock(rewritten)))

	put := api.Operation{Op: api.OpPut, Path: "other.mov", Blocks: []api.BlockClaim{running}}
	_, err = sender.Commit(t.Context(), namespace, client.Commit{Operations: []api.Operation{put}, IdempotencyKey: client.NewIdempotencyKey()})
	require.NoError(t, err, "a render in progress is committed with its tokens")
	require.NoError(t, fetchBlock(running))
}
