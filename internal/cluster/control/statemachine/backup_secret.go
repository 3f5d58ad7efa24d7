package statemachine

import (
	"iter"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// OmitSecret returns the state of group as a backup scans it. With the cluster's secret,
// a backup's reader could sign upload tokens for the blocks that it lists, and so read them.
func OmitSecret(group uint32, state kv.Reader) kv.Reader {
	if group != control.GroupID {
		return state
	}
	return redactedState{state}
}

type redactedState struct{ kv.Reader }

// Scan implements kv.Reader.
func (s redactedState) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range s.Reader.Scan(lower, upper) {
			var cluster controlpb.Cluster
			if string(key) == keyCluster && cluster.UnmarshalVT(value) == nil {
				cluster.UploadTokenKey = nil
				value, _ = cluster.MarshalVT() // A decoded record encodes.
			}
			if !yield(key, value) {
				return
			}
		}
	}
}
