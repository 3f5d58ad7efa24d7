package control

import (
	"math/rand/v2"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// maxFragmentBytes keeps an entry far below the command limit, and lets account changes commit between two fragments.
const maxFragmentBytes = 1 << 20

// executeInFragments passes command to execute. A large map delta goes ahead of it in further
// commands, and still takes effect atomically with the rest of command.
func executeInFragments(command *controlpb.Command, execute func(*controlpb.Command) error) error {
	if command.MapDelta.SizeVT() <= maxFragmentBytes {
		return execute(command)
	}
	encoded, err := command.MapDelta.MarshalVT()
	if err != nil {
		return err
	}
	fragment := &controlpb.DeltaFragment{DeltaId: rand.Uint64()}
	for ; len(encoded) > maxFragmentBytes; fragment.Index++ {
		fragment.Data, encoded = encoded[:maxFragmentBytes], encoded[maxFragmentBytes:]
		if err := execute(&controlpb.Command{DeltaFragment: fragment}); err != nil {
			return err
		}
	}
	fragment.Data, fragment.IsLast = encoded, true
	command.MapDelta, command.DeltaFragment = nil, fragment
	return execute(command)
}

// applyDeltaFragment stores fragment or, if it is the last one, applies the whole delta. The fragments of
// a leader that failed before its last one stay until the next large delta.
func (m *stateMachine) applyDeltaFragment(batch kv.ReadWriter, fragment *controlpb.DeltaFragment) error {
	if !fragment.IsLast {
		records.Write(batch, records.FormatNumberKey(prefixDeltaFragment, uint64(fragment.Index)), fragment)
		return nil
	}
	var encoded []byte
	fragmentCount := uint32(0)
	for _, stored := range records.Scan[controlpb.DeltaFragment](batch, prefixDeltaFragment, prefixDeltaFragment, records.NoLimit) {
		if stored.DeltaId == fragment.DeltaId {
			encoded, fragmentCount = append(encoded, stored.Data...), fragmentCount+1
		}
		batch.Delete([]byte(records.FormatNumberKey(prefixDeltaFragment, uint64(stored.Index))))
	}
	if fragmentCount != fragment.Index {
		return rpc.Errorf(rpc.Unavailable, "%d of the %d earlier fragments of the map change are stored", fragmentCount, fragment.Index)
	}
	var delta controlpb.MapDelta
	if err := delta.UnmarshalVT(append(encoded, fragment.Data...)); err != nil {
		return rpc.Errorf(rpc.InvalidArgument, "decode the fragmented map change: %v", err)
	}
	return m.applyMapDelta(batch, &delta)
}
