package server

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/internal/backup"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/statemachine"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// readOpenHosts waits until each of nodes has opened its storage, and returns their statuses. It fails if one has a map.
func readOpenHosts(ctx context.Context, pool *rpc.Pool, nodes []BootstrapNode) (hosts []*controlpb.HostStatus, err error) {
	var mutex sync.Mutex
	err = callEachNode(ctx, nodes, func(ctx context.Context, address string) error {
		host := new(controlpb.HostStatus)
		switch err := pool.Call(ctx, address, control.MethodGetHostStatus, &controlpb.Empty{}, host); {
		case err != nil:
			return err
		case host.MapVersion > 0:
			return ErrAlreadyBootstrapped
		case host.StorageError != "":
			return fmt.Errorf("its storage has failed: %s", host.StorageError)
		case host.IsOpening:
			return rpc.Errorf(rpc.Unavailable, "its storage is not open yet")
		}
		mutex.Lock()
		defer mutex.Unlock()
		hosts = append(hosts, host)
		return nil
	})
	return hosts, err
}

// chooseLineage returns fresh if all hosts are empty, or the lineage of the interrupted attempt that all their data belongs to.
// An attempt creates the control group first, so data without a replica of that group is the rest of an earlier cluster.
func chooseLineage(hosts []*controlpb.HostStatus, fresh multiraft.Lineage, isResumable func(multiraft.Lineage) bool) (multiraft.Lineage, error) {
	lineage := fresh
	if index := slices.IndexFunc(hosts, func(host *controlpb.HostStatus) bool {
		return host.Lineage != nil && isResumable(multiraft.Lineage(*host.Lineage)) && clusterstatus.FindReplica(host, control.GroupID) != nil
	}); index >= 0 {
		lineage = multiraft.Lineage(*hosts[index].Lineage)
	}
	for _, host := range hosts {
		if host.Lineage != nil && multiraft.Lineage(*host.Lineage) != lineage {
			return 0, fmt.Errorf("node %s at %s holds data: %w", host.NodeId, host.Address, ErrAlreadyBootstrapped)
		}
	}
	return lineage, nil
}

// deriveLineage implements multiraft.Host.DeriveLineage. Format version 1 has no lineage, but every group
// of a restored cluster records its import and its history ID. Other replicas keep lineage 0.
func deriveLineage(replicas []multiraft.StoredReplica) (lineage multiraft.Lineage, _ error) {
	if !slices.ContainsFunc(replicas, func(replica multiraft.StoredReplica) bool { return backup.IsImported(replica.State, replica.Commands) }) {
		return 0, nil
	}
	var newestVersion uint64
	for _, replica := range replicas {
		findHistory := journal.FindNewestHistory
		if replica.Group == control.GroupID {
			findHistory = statemachine.FindNewestHistory
		}
		historyID, mapVersion, err := findHistory(replica.State, replica.Commands)
		if err != nil {
			return 0, err
		}
		if mapVersion > newestVersion {
			lineage, newestVersion = group.NewDerivedLineage(historyID), mapVersion
		}
	}
	return lineage, nil
}
