package upgrade

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/backup/backuppb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// methodExport streams a linearizable snapshot of the replica on the node that receives it.
const methodExport rpc.Method = 610

// readReplica returns the hash of each value, by key.
func (f *fixture) readReplica(member *localcluster.Node, group uint32) (map[string]block.Hash, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.Timeout)
	defer cancel()
	var compressed bytes.Buffer
	if err := rpc.Stream(ctx, f.pool, member.Address, methodExport, &backuppb.ExportRequest{Group: group}, func(piece *rpc.Bytes) error {
		_, err := compressed.Write(*piece)
		return err
	}); err != nil {
		return nil, err
	}
	decompressor, err := zstd.NewReader(&compressed)
	require.NoError(f.t, err)
	defer decompressor.Close()
	hashes := map[string]block.Hash{}
	for input, chunk := bufio.NewReader(decompressor), new(backuppb.Chunk); !chunk.IsLast; {
		require.NoError(f.t, protodelim.UnmarshalFrom(input, chunk))
		for index, key := range chunk.Keys {
			earlierParts := hashes[string(key)] // A value may continue in the next chunk.
			hashes[string(key)] = block.Sum(slices.Concat(earlierParts[:], chunk.Values[index]))
		}
	}
	return hashes, nil
}

// requireEqualReplicas compares the whole state of every replica. It reads the first replica again after the
// others, and repeats the comparison if that one has changed meanwhile.
func (f *fixture) requireEqualReplicas() {
	f.saveMutex.Lock()
	defer f.saveMutex.Unlock()
	members := f.ListNodes(node.RoleMetadata)
	for group := range uint32(1 + shardCount) {
		var states []map[string]block.Hash
		testcluster.WaitUntil(f.t, fmt.Sprintf("group %d is idle", group), func() bool {
			states = nil
			for _, member := range append(members, members[0]) {
				state, err := f.readReplica(member, group)
				if err != nil {
					return false
				}
				states = append(states, state)
			}
			return maps.Equal(states[0], states[len(members)])
		})
		require.NotEmpty(f.t, states[0])
		for index, member := range members {
			require.Empty(f.t, slices.Concat(listDifferentKeys(states[0], states[index]), listDifferentKeys(states[index], states[0])),
				"keys of group %d that differ between %s (%s) and %s (%s)", group, members[0].ID, members[0].Command[0], member.ID, member.Command[0])
		}
	}
	// A replica that fails the periodic comparison is replaced by a copy, which would hide the difference.
	for _, member := range members {
		log, err := os.ReadFile(member.LogFile)
		require.NoError(f.t, err)
		require.False(f.t, bytes.Contains(log, []byte("state hash check failed")), "%s has logged that its state differs from that of the other replicas", member.ID)
	}
}

func listDifferentKeys(state, other map[string]block.Hash) (keys []string) {
	for key, hash := range state {
		if other[key] != hash {
			keys = append(keys, fmt.Sprintf("%q", key))
		}
	}
	return keys
}
