package files

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/storage/chain"
)

func TestLedgerKeepsOnlyRecentUncommittedUploads(t *testing.T) {
	const blockSize, limit, committed, abandoned = 8, 8 * 4 * samplesPerLimit, 1, 2
	ledger, startTime := &uploadLedger{openSamples: map[api.NamespaceID]*uploadSample{}}, time.Unix(1000, 0)
	addUntilFull := func() (blockCount int) {
		for ledger.addBlocks(api.NamespaceID(committed+blockCount%2), []chain.Block{chain.NewBlock(fmt.Appendf(nil, "%08d", blockCount))}, limit, startTime) {
			blockCount++
		}
		return blockCount
	}
	findUncommitted := func(namespace api.NamespaceID, refs block.List) (hashes []block.Hash, _ error) {
		for _, ref := range refs {
			if namespace == abandoned {
				hashes = append(hashes, ref.Hash)
			}
		}
		return hashes, nil
	}
	require.Equal(t, limit/blockSize, addUntilFull())
	require.Len(t, ledger.samples, samplesPerLimit)
	require.NoError(t, ledger.removeSettledSamples(startTime.Add(-time.Hour), findUncommitted))
	require.Equal(t, limit/blockSize/2, addUntilFull())
	require.NoError(t, ledger.removeSettledSamples(startTime, findUncommitted))
	require.Equal(t, limit/blockSize, addUntilFull())
}
