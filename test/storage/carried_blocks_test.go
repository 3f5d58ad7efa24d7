package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// corruptCopies flips one byte in count of the three copies of content.
func (c *cluster) corruptCopies(content []byte, count int) {
	offsets := c.findCopies(content)
	require.Len(c.t, offsets, 3)
	for path, offset := range offsets {
		if count--; count < 0 {
			return
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(c.t, err)
		_, err = file.WriteAt([]byte{^content[0]}, int64(offset))
		require.NoError(c.t, err)
		require.NoError(c.t, file.Close())
	}
}

func (c *cluster) commit(operation api.Operation) (api.CommitResult, error) {
	return c.Admin.Commit(c.t.Context(), c.namespace, client.Commit{Operations: []api.Operation{operation}})
}

// saveBlocks commits a file with one block for each element of contents.
func (c *cluster) saveBlocks(path string, contents ...[]byte) (api.Seq, []api.BlockClaim) {
	var claims []api.BlockClaim
	for _, content := range contents {
		ref := block.Ref{Hash: block.Sum(content), Size: uint32(len(content))}
		tokens, err := c.Admin.UploadBlocks(c.t.Context(), c.namespace, []block.Block{{Ref: ref, Data: content}})
		require.NoError(c.t, err)
		claims = append(claims, api.BlockClaim{Ref: ref, Token: tokens[0]})
	}
	result, err := c.commit(api.Operation{Op: api.OpPut, Path: path, Blocks: claims})
	require.NoError(c.t, err)
	for index := range claims {
		claims[index].Token = ""
	}
	return result.Seq, claims
}

func TestCommitsVerifyTheBlocksThatTheyCarryOver(t *testing.T) {
	t.Parallel()
	c := startMinimalCluster(t)
	seed := 0
	for _, kind := range []string{"copy", "restore", "edit"} {
		for _, corruptCount := range []int{2, 3} {
			seed++
			content, path := testcluster.GenerateContent(seed, 1000), fmt.Sprint(kind, corruptCount)
			revision, claims := c.saveBlocks(path, content, testcluster.GenerateContent(-seed, 1000))
			c.corruptCopies(content, corruptCount)
			_, err := c.commit(map[string]api.Operation{
				"copy":    {Op: api.OpCopy, Path: path + "-copy", Source: path},
				"restore": {Op: api.OpRestore, Path: path, BaseRevision: revision, SourceRevision: revision},
				"edit":    {Op: api.OpPut, Path: path, BaseRevision: revision, Blocks: claims[:1]},
			}[kind])
			if corruptCount == 3 {
				require.Equal(t, api.CodeMissingBlocks, api.GetCode(err), "%s: %v", path, err)
				c.requireUnhealthy()
			} else {
				require.NoError(t, err, path)
				require.Len(t, c.findCopies(content), 3, path)
			}
		}
	}

	// Beyond the size that a commit verifies, the storage nodes do so without waiting for their scrub.
	var contents [][]byte
	for index := range 5 {
		contents = append(contents, testcluster.GenerateContent(100+index, 4<<20))
	}
	c.saveBlocks("large", contents...)
	lastPrefix := contents[4][:1000]
	c.corruptCopies(lastPrefix, 2)
	_, err := c.commit(api.Operation{Op: api.OpCopy, Path: "large-copy", Source: "large"})
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the last block has three copies", func() bool { return len(c.findCopies(lastPrefix)) == 3 })
}

func TestBlockWhoseHoldersAreAwayIsUnavailableAndNotLost(t *testing.T) {
	t.Parallel()
	c := startClusterWithOptions(t, localcluster.Options{StorageNodeCount: 10, Settings: map[string]string{
		"storage.request_timeout": "3s", "storage.min_hedge_delay": "2s",
	}})
	content := testcluster.GenerateContent(1, 1000)
	c.saveBlocks("source", content)
	var holders []*localcluster.Node
	for path := range c.findCopies(content) {
		holders = append(holders, c.FindNode(filepath.Base(filepath.Dir(filepath.Dir(path)))))
	}
	require.NoError(t, localcluster.ForEachNode(holders, (*localcluster.Node).Pause))
	c.waitForStatus("the holders are down", func(status api.Cluster) bool {
		return len(slices.DeleteFunc(status.Nodes, func(listed api.Node) bool { return listed.State == "up" })) >= len(holders)
	})

	var checks sync.WaitGroup
	var copyError error
	tlsConfig, err := client.LoadTLSConfig(c.CAFile)
	require.NoError(t, err)
	sdk, err := client.New(client.Config{Gateways: c.Gateways, Token: c.AdminToken, TLS: tlsConfig, RetryTimeout: time.Second})
	require.NoError(t, err)
	defer sdk.Close()
	copyOperation := api.Operation{Op: api.OpCopy, Path: "copy", Source: "source"}
	checks.Go(func() {
		_, copyError = sdk.Commit(t.Context(), c.namespace, client.Commit{Operations: []api.Operation{copyOperation}})
	})
	report, err := c.Admin.RunFsck(t.Context(), api.FsckRequest{})
	checks.Wait()
	require.NoError(t, err)
	assert.Equal(t, api.CodeUnavailable, api.GetCode(copyError), "%v", copyError)
	assert.Zero(t, report.LostBlocks)
	require.True(t, report.Damaged)

	// A check waits for nodes that are only briefly away.
	checks.Go(func() { report, err = c.Admin.RunFsck(t.Context(), api.FsckRequest{}) })
	time.Sleep(time.Second)
	require.NoError(t, localcluster.ForEachNode(holders, (*localcluster.Node).Resume))
	checks.Wait()
	require.NoError(t, err)
	require.False(t, report.Damaged, "%+v", report)
	_, err = c.commit(copyOperation)
	require.NoError(t, err)
}
