package statemachine

import (
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// applyDeltaFragment stores fragment or, if it is the last one, applies the whole delta. The fragments of
// a leader that failed before its last one stay until the next large delta.
func (m *Machine) applyDeltaFragment(batch kv.ReadWriter, fragment *controlpb.DeltaFragment) error {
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
