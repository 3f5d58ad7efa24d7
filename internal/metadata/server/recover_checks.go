package server

import (
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/admin"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const addressProbeTimeout = 2 * time.Second

// addressState is what a TCP connection shows about an address at which no node answers.
type addressState int

const (
	// addressVacant refuses or closes the connection, so the node is not running there.
	addressVacant addressState = iota
	// addressHung accepts the connection and never reads it, as for a paused process.
	addressHung
	// addressUnreachable is on a machine that is off, or behind a network partition.
	addressUnreachable
)

func probeAddress(ctx context.Context, address string) addressState {
	connection, err := (&net.Dialer{Timeout: addressProbeTimeout}).DialContext(ctx, "tcp", address)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return addressVacant
	} else if err != nil {
		return addressUnreachable
	}
	defer connection.Close()
	// A running server closes a connection that ends before its handshake.
	if err = errors.Join(connection.(*net.TCPConn).CloseWrite(), connection.SetDeadline(time.Now().Add(addressProbeTimeout))); err == nil {
		_, err = io.Copy(io.Discard, connection)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return addressHung
	}
	return addressVacant
}

func probeAddresses(ctx context.Context, addresses []string) map[addressState][]string {
	states := make([]addressState, len(addresses))
	var probes sync.WaitGroup
	for index, address := range addresses {
		probes.Go(func() { states[index] = probeAddress(ctx, address) })
	}
	probes.Wait()
	addressesByState := make(map[addressState][]string)
	for index, state := range states {
		addressesByState[state] = append(addressesByState[state], addresses[index])
	}
	return addressesByState
}

// checkSurvivors fails unless survey shows the replicas of every metadata node in runningAddressesByNode, in one lineage.
// A replica that a recovery overlooks loses the commits that its source lacks.
func checkSurvivors(survey *clusterstatus.Survey, coordinatorID string, runningAddressesByNode map[string]string) error {
	missingIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(runningAddressesByNode)), func(nodeID string) bool { return hasAnswered(survey, nodeID) })
	if len(missingIDs) > 0 {
		return rpc.Errorf(rpc.FailedPrecondition, "nodes %v were running during this command, but do not answer %s; "+
			"nothing was changed. Repair the network or stop %[2]s, and run the command again", missingIDs, coordinatorID)
	}
	var previous *controlpb.HostStatus
	for _, host := range survey.Hosts {
		switch {
		case host.StorageError != "" || host.IsOpening:
			return rpc.Errorf(rpc.FailedPrecondition, "node %s is running, but cannot show its replicas (%s); "+
				"nothing was changed. Run the command again once it can, or stop it to give up the commits that only it holds", host.NodeId, describeClosedStorage(host))
		case host.Lineage == nil:
		case previous != nil && *previous.Lineage != *host.Lineage:
			const advice = "nothing was changed. Stop the nodes whose data is obsolete, and run the command again"
			older, newer := previous, host
			if multiraft.Lineage(*older.Lineage).Supersedes(multiraft.Lineage(*newer.Lineage)) {
				older, newer = newer, older
			} else if !multiraft.Lineage(*newer.Lineage).Supersedes(multiraft.Lineage(*older.Lineage)) {
				return rpc.Errorf(rpc.FailedPrecondition, "nodes %s and %s hold the data of different histories; %s", older.NodeId, newer.NodeId, advice)
			}
			return rpc.Errorf(rpc.FailedPrecondition, "node %s holds the data of an earlier bootstrap or restore than node %s; %s", older.NodeId, newer.NodeId, advice)
		default:
			previous = host
		}
	}
	return nil
}

// checkSplitsAreKnown replaces the adoption of splits while a node runs the release of version 4.
// It fails if the recovery of stoppedGroupIDs may undo the split of a group that a reachable node holds.
// That needs the control group and the parent to lose the split. Without a quorum neither log can be applied, so
// the check assumes it for a group that the applied map lacks, if a shard with a lower ID is among stoppedGroupIDs.
func checkSplitsAreKnown(survey *clusterstatus.Survey, stoppedGroupIDs []uint32) error {
	if !slices.Contains(stoppedGroupIDs, control.GroupID) {
		return nil
	}
	childIDs := slices.DeleteFunc(survey.ListUnmappedChildren(), func(childID uint32) bool {
		return !slices.ContainsFunc(stoppedGroupIDs, func(groupID uint32) bool { return groupID != control.GroupID && groupID < childID })
	})
	if len(childIDs) == 0 {
		return nil
	}
	return rpc.Errorf(rpc.FailedPrecondition, "groups %v are on reachable nodes, but come from splits that the surviving replicas of the control group do not show. "+
		"If those of their parent shards lack the splits too, a recovery loses every commit of these groups, although their disks are healthy; nothing was changed. "+
		"Start an absent metadata node, or run the command again with --discard-splits to accept that loss", childIDs)
}

func describeClosedStorage(host *controlpb.HostStatus) string {
	if host.StorageError == "" {
		return "its storage is not open yet"
	}
	return host.StorageError
}

// checkAbsentNodes fails if the metadata nodes that no witness reaches may be running, and so may still acknowledge commits.
// They need a gateway for that, so machines that are off need no confirmation while every gateway answers.
// A refused connection does not show that a gateway is stopped, because a firewall can send the refusal.
func checkAbsentNodes(ctx context.Context, survey *clusterstatus.Survey, witnesses admin.WitnessReports) error {
	const advice = "nothing was changed. Run the command again once they answer, or with --assume-stopped if they will never run again with their data"
	absent := probeAddresses(ctx, survey.AbsentAddresses)
	if len(absent[addressHung]) > 0 {
		return rpc.Errorf(rpc.FailedPrecondition, "the metadata nodes at %v accept connections, but do not answer; %s", absent[addressHung], advice)
	}
	if len(survey.AbsentAddresses) > 0 && (len(witnesses.AbsentGateways) > 0 || witnesses.MayLackGateways) || len(absent[addressUnreachable]) > 0 && !witnesses.KnowsGateways {
		return rpc.Errorf(rpc.FailedPrecondition, "the metadata nodes at %v and a gateway may be running behind a network partition; %s", survey.AbsentAddresses, advice)
	}
	// Below cluster version 4, a gateway may have joined behind the partition. Its saves need storage nodes there.
	if len(survey.AbsentAddresses) > 0 && len(witnesses.AbsentStorageDomains) >= placement.MemberCount {
		return rpc.Errorf(rpc.FailedPrecondition, "the metadata nodes at %v and storage nodes in %d domains may be running behind a network partition; %s",
			survey.AbsentAddresses, len(witnesses.AbsentStorageDomains), advice)
	}
	return nil
}
