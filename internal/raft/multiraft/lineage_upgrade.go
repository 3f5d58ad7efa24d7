package multiraft

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tessera-drive/tessera/internal/raft/core"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
	"github.com/tessera-drive/tessera/internal/raft/state"
)

// StoredReplica is what the disk holds of one group before its replica starts.
type StoredReplica struct {
	Group GroupID
	State kv.Reader
	// Commands follow State in the log. Some may be uncommitted.
	Commands [][]byte
}

// upgradeLineage writes the result of DeriveLineage to store and states, unless they have a lineage other than 0.
func (h *Host) upgradeLineage(store *state.Store, states map[GroupID]*replicapb.AppliedState, records []*replicapb.LogRecord) error {
	groupIDs := slices.Sorted(maps.Keys(states))
	if h.DeriveLineage == nil || len(groupIDs) == 0 || states[groupIDs[0]].ResolveLineage() != 0 {
		return nil
	}
	commands := core.ListUnappliedCommands(states, records)
	var replicas []StoredReplica
	for _, id := range groupIDs {
		view, _, err := store.OpenView(id)
		if errors.Is(err, state.ErrNoReplica) {
			continue
		} else if err != nil {
			return err
		}
		defer view.Close()
		replicas = append(replicas, StoredReplica{Group: id, State: view, Commands: commands[id]})
	}
	lineage, err := h.DeriveLineage(replicas)
	for _, replica := range replicas {
		err = errors.Join(err, replica.State.Err())
	}
	if err != nil {
		return fmt.Errorf("derive the lineage of the replicas: %w", err)
	}
	if lineage == 0 {
		return nil
	}
	for _, applied := range states {
		applied.Lineage = uint64(lineage)
	}
	return store.SetLineage(lineage)
}
