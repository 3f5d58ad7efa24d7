package chain

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/storage/pieces"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

var secondPiece = Span{Start: PieceSize, End: 2 * PieceSize}

func (c *testCluster) selectClusterVersion(version uint32) {
	c.changeMap(func(changed *clustermap.Map) { changed.FinalizedVersion = version })
	c.refreshClient()
}

func (c *testCluster) requireSecondPiece(expected Block) {
	c.t.Helper()
	data, err := c.client.ReadSpan(c.t.Context(), expected.Ref(), secondPiece)
	require.NoError(c.t, err)
	require.Equal(c.t, expected.Data[secondPiece.Start:secondPiece.End], data)
}

func TestOnlyBlocksWrittenFromVersion4AreReadInPieces(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.selectClusterVersion(3)
		older := cluster.writeBlocks(1, 3*PieceSize)
		for range 2 {
			_, err := cluster.client.ReadSpan(t.Context(), older[0].Ref(), secondPiece)
			require.ErrorIs(t, err, ErrNoPieceTable)
			cluster.requireReadable(older)
			cluster.selectClusterVersion(4)
		}
		newer := cluster.writeBlocks(1, 3*PieceSize)[0]
		for _, id := range testNodeIDs[:2] {
			cluster.requireSecondPiece(newer)
			cluster.nodes[id].kill()
		}
		cluster.requireSecondPiece(newer)
	})
}

// The nodes' own checks pass, so only the reader can notice.
func TestReaderRefusesPiecesOfAnotherBlockOrOffset(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		blocks := cluster.writeBlocks(2, 3*PieceSize)
		holders, replyCount := cluster.client.getView().locateHolders(blocks[0].Hash).orderForRead(blocks[0].Hash, true), 0
		for index, substitute := range []readRequest{
			{methodReadPieces, blocks[1].Ref(), secondPiece},
			{methodReadPieces, blocks[0].Ref(), Span{Start: 2 * PieceSize, End: 3 * PieceSize}},
		} {
			faulty := cluster.nodes[holders[index].ID]
			faulty.server.Handle(methodReadPieces, func(request *rpc.Request) {
				replyCount++
				request.Body = substitute.encode()
				faulty.service.handleReadPieces(request)
			})
		}
		cluster.requireSecondPiece(blocks[0])
		synctest.Wait()
		require.Equal(t, 2, replyCount)
	})
}

func TestNodesRefuseThePieceTableOfAnotherBlock(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		blocks := cluster.makeBlocks(2, 2*PieceSize)
		blocks[1].Hash = blocks[0].Hash
		_, err := cluster.client.Write(t.Context(), blocks[1:])
		require.Error(t, err)
		require.Zero(t, cluster.nodes["a"].store.Count(0))
	})
}

func FuzzDecodePiecesRequest(f *testing.F) {
	f.Add([]byte(readRequest{methodReadPieces, block.Ref{Size: 3 * PieceSize}, secondPiece}.encode()))
	f.Fuzz(func(t *testing.T, body []byte) {
		if request, err := decodePiecesRequest(body); err == nil {
			require.EqualValues(t, body, request.encode())
			require.LessOrEqual(t, int(request.span.LocateEntries().End), pieces.GetTableSize(request.ref.Size))
			require.False(t, request.isAnsweredBy(body))
		}
	})
}
