package statemachine

import (
	"cmp"
	"errors"
	"strings"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/records"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// FindNewestHistory returns the history ID and the version of the map in stored, once the unapplied commands have changed it.
func FindNewestHistory(stored kv.Reader, commands [][]byte) (historyID string, mapVersion uint64, err error) {
	historyID, mapVersion = records.Read[controlpb.Cluster](stored, keyCluster).GetHistoryId(), records.ReadCounter(stored, keyMapVersion)
	for _, encoded := range commands {
		var command controlpb.Command
		if command.UnmarshalVT(encoded) == nil && command.MapDelta != nil && command.MapDelta.BaseVersion == mapVersion {
			historyID, mapVersion = cmp.Or(command.MapDelta.Cluster.GetHistoryId(), historyID), command.MapDelta.Version
		}
	}
	return historyID, mapVersion, stored.Err()
}

// IsMapKey reports whether key, in the state of the control group, is part of the
// cluster map. A restore imports all other keys and then calls admin.InitializeFromBackup.
func IsMapKey(key []byte) bool {
	text := string(key)
	return text == keyMapVersion || text == keyCluster || strings.HasPrefix(text, prefixNode) || strings.HasPrefix(text, prefixPartition)
}

// ReadStoredMap decodes the cluster map from the keys that IsMapKey selects.
func ReadStoredMap(stored kv.Reader) (*clustermap.Map, error) {
	machine, err := Load(stored, func(*State) {})
	if err != nil {
		return nil, err
	}
	if machine.state.Version == 0 {
		return nil, errors.New("the state of the control group has no cluster map")
	}
	return machine.state.Map, nil
}
