package httpapi

import (
	"io"
	"math"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestReadRangeReturnsOnlyTheNamedRevisionToMembers(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, localcluster.Options{}), t.Context()
	owner, outsider := cluster.CreateDevice("ana", "laptop"), cluster.CreateDevice("ben", "laptop")
	namespace, content := cluster.CreateNamespace(owner.Client, "films"), testcluster.GenerateContent(1, 300<<10)
	saved, err := owner.WriteFile(ctx, namespace, "clip", 0, content)
	require.NoError(t, err)
	file, err := owner.Stat(ctx, namespace, client.Query{Path: "clip"})
	require.NoError(t, err)
	_, err = owner.WriteFile(ctx, namespace, "clip", saved.Revision, []byte("later"))
	require.NoError(t, err)

	buffer := make([]byte, 100<<10)
	for _, offset := range []int{0, 65535, len(content) - len(buffer)} {
		require.NoError(t, owner.ReadRange(ctx, namespace, file, buffer, int64(offset)))
		require.Equal(t, content[offset:offset+len(buffer)], buffer)
	}
	require.Equal(t, api.CodeInvalidRequest, api.GetCode(owner.ReadRange(ctx, namespace, file, buffer, file.Size-1)))
	require.Equal(t, api.CodeNamespaceNotFound, api.GetCode(outsider.ReadRange(ctx, namespace, file, buffer, 0)))
	file.ContentID[0]++
	require.Equal(t, api.CodeNotFound, api.GetCode(owner.ReadRange(ctx, namespace, file, buffer, 0)))
}

func TestContentReaderIsAReaderAtThatOutlastsItsFile(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, localcluster.Options{}), t.Context()
	owner := cluster.CreateDevice("ana", "laptop")
	namespace, content := cluster.CreateNamespace(owner.Client, "films"), testcluster.GenerateContent(1, 20)
	saved, err := owner.WriteFile(ctx, namespace, "clip", 0, content)
	require.NoError(t, err)
	file, err := owner.Stat(ctx, namespace, client.Query{Path: "clip"})
	require.NoError(t, err)
	_, err = owner.Apply(ctx, namespace, api.Operation{Op: api.OpDelete, Path: "clip", BaseRevision: saved.Revision})
	require.NoError(t, err)

	reader := owner.NewContentReader(namespace, file)
	require.NoError(t, iotest.TestReader(io.NewSectionReader(reader, 0, reader.Size()), content))
	for offset, expectedCount := range map[int64]int{15: 5, 20: 0, math.MaxInt64: 0} {
		count, err := reader.ReadAt(make([]byte, 10), offset)
		require.Equal(t, io.EOF, err)
		require.Equal(t, expectedCount, count)
	}
	_, err = reader.ReadAt(make([]byte, 10), -1)
	require.Equal(t, api.CodeInvalidRequest, api.GetCode(err))
}
