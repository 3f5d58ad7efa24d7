// Package e2e tests the main job through the SDK and the CLI, against real processes.
package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// fixture is a cluster with one namespace, and a record of every acknowledged revision.
type fixture struct {
	*testcluster.Cluster
	t         *testing.T
	namespace api.NamespaceID
	revisions []savedRevision
}

type savedRevision struct {
	path     string
	revision api.Seq
	content  []byte
}

func startFixture(t *testing.T, options localcluster.Options) *fixture {
	t.Parallel()
	cluster := testcluster.Start(t, options)
	return &fixture{Cluster: cluster, t: t, namespace: cluster.CreateNamespace(cluster.Admin, "project")}
}

func (f *fixture) saveFile(path string, baseRevision api.Seq, size int) api.Seq {
	f.t.Helper()
	content := testcluster.GenerateContent(len(f.revisions), size)
	result, err := f.Admin.WriteFile(f.t.Context(), f.namespace, path, baseRevision, content)
	require.NoError(f.t, err)
	f.revisions = append(f.revisions, savedRevision{path, result.Revision, content})
	return result.Revision
}

func (f *fixture) saveRevisions(path string, count int) {
	f.t.Helper()
	var revision api.Seq
	for index := range count {
		revision = f.saveFile(path, revision, 1+index*30000)
	}
}

func (f *fixture) verifyRevisions() {
	f.t.Helper()
	for _, saved := range f.revisions {
		content, err := f.Admin.ReadFile(f.t.Context(), f.namespace, saved.path, saved.revision)
		require.NoError(f.t, err, "%s at revision %d", saved.path, saved.revision)
		require.True(f.t, bytes.Equal(saved.content, content), "%s at revision %d", saved.path, saved.revision)
	}
}

func (f *fixture) getSeq() api.Seq {
	f.t.Helper()
	namespace, err := f.Admin.GetNamespace(f.t.Context(), f.namespace)
	require.NoError(f.t, err)
	return namespace.Seq
}

func TestEveryRevisionReadsBackAtBoundarySizes(t *testing.T) {
	for _, chunking := range []block.Chunking{
		{Chunker: block.Fixed, BlockSize: 1 << 10}, {Chunker: block.Fixed, BlockSize: 64 << 10},
		{Chunker: block.Fixed, BlockSize: 4 << 20}, {Chunker: block.ContentDefined, BlockSize: 64 << 10},
	} {
		t.Run(fmt.Sprint(chunking.Chunker, chunking.BlockSize), func(t *testing.T) {
			blockSize := chunking.BlockSize
			f := startFixture(t, localcluster.Options{Settings: map[string]string{"block.size": fmt.Sprint(blockSize), "block.chunker": string(chunking.Chunker)}})
			var revision api.Seq
			for _, size := range []int{0, 1, blockSize - 1, blockSize, blockSize + 1, 1 << 20, 1<<20 + 1, 3<<20 + 18*blockSize, 0} {
				revision = f.saveFile("renders/cut.mov", revision, size)
			}
			require.EqualValues(t, len(f.revisions), revision)
			f.verifyRevisions()
		})
	}
}

func TestOnlyOneOfConcurrentEditsIsAcknowledged(t *testing.T) {
	f := startFixture(t, localcluster.Options{GatewayCount: 2})
	baseRevision := f.saveFile("poster.psd", 0, 100)
	var acknowledgedCount atomic.Int32
	var writers sync.WaitGroup
	for index := range 16 {
		sdk := f.Connect(f.AdminToken, f.Gateways[index%2])
		writers.Go(func() {
			_, err := sdk.WriteFile(t.Context(), f.namespace, "poster.psd", baseRevision, []byte{byte(index)})
			if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
				assert.Equal(t, api.CodeConflict, problem.Code)
				assert.Equal(t, new(baseRevision+1), problem.CurrentRevision)
			} else if assert.NoError(t, err) {
				acknowledgedCount.Add(1)
			}
		})
	}
	writers.Wait()
	require.EqualValues(t, 1, acknowledgedCount.Load())
	require.Equal(t, baseRevision+1, f.getSeq())
}

func TestRetriedCommitIsAppliedOnce(t *testing.T) {
	f := startFixture(t, localcluster.Options{GatewayCount: 2})
	save := client.SaveRequest{Path: "a", Source: bytes.NewReader([]byte("x")), Size: 1, IdempotencyKey: "key"}
	expected, err := f.Connect(f.AdminToken, f.Gateways[0]).Save(t.Context(), f.namespace, save)
	require.NoError(t, err)
	f.saveFile("a", expected.Revision, 10)
	actual, err := f.Connect(f.AdminToken, f.Gateways[1]).Save(t.Context(), f.namespace, save)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.EqualValues(t, 2, f.getSeq())
}

type countingReader struct {
	io.ReaderAt
	byteCount atomic.Int64
}

func (r *countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.byteCount.Add(int64(len(buffer)))
	return r.ReaderAt.ReadAt(buffer, offset)
}

func TestUploadResumesAfterItsStagedPages(t *testing.T) {
	f := startFixture(t, localcluster.Options{Settings: map[string]string{"block.size": "1KiB"}})
	source := &countingReader{ReaderAt: bytes.NewReader(testcluster.GenerateContent(1, 3<<20))}
	list, err := block.Chunking{Chunker: block.Fixed, BlockSize: 1 << 10}.HashFile(t.Context(), source.ReaderAt, 3<<20)
	require.NoError(t, err)
	for _, length := range []int{2 * block.PageLength, len(list)} {
		_, err := f.Admin.UploadContent(t.Context(), f.namespace, list[:length], source, nil)
		require.NoError(t, err)
	}
	require.EqualValues(t, 3<<20, source.byteCount.Load())
}
