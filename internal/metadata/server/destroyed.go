package server

import (
	"context"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// declarationTimeout is how long a declaration waits for a recovery to which it applies.
// It covers the silence that a replica requires, and the discovery of a moved peer.
const declarationTimeout = 8 * time.Second

func (s *server) removeDestroyedNode(ctx context.Context, update *controlpb.MapUpdate) (*controlpb.Empty, error) {
	if update.GetRemove() == nil {
		return nil, rpc.Errorf(rpc.InvalidArgument, "the map update is not a removal")
	}
	s.recoveryMutex.Lock()
	defer s.recoveryMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, forceRecoveryTimeout)
	defer cancel()
	if err := s.declareDestroyed(ctx, update.GetRemove().NodeId); err != nil {
		return nil, err
	}
	if err := s.adminClient.CommitRemoval(ctx, update); err != nil {
		return nil, err
	}
	s.waitUntilOmitted(ctx, update.GetRemove().NodeId)
	return &controlpb.Empty{}, nil
}

// waitUntilOmitted waits up to declarationTimeout for the groups to drop a removed node that omitDestroyedVoter selects.
// Until then a restart of the other voters needs another declaration.
func (s *server) waitUntilOmitted(ctx context.Context, nodeID string) {
	ctx, cancel := context.WithTimeout(ctx, declarationTimeout)
	defer cancel()
	for isPending := true; isPending && wait.Sleep(ctx, surveyInterval) == nil; {
		survey := s.adminClient.RunDirectSurvey(ctx)
		isPending = false
		for groupID, group := range survey.Map.Groups {
			isOmitted := slices.Contains(group.Voters, nodeID) && !slices.Contains(omitDestroyedVoter(survey.Map, group.Voters), nodeID)
			isPending = isPending || isOmitted && slices.ContainsFunc(survey.Hosts, func(host *controlpb.HostStatus) bool {
				return slices.Contains(clusterstatus.FindReplica(host, uint32(groupID)).GetMembers(), nodeID)
			})
		}
	}
}

// declareDestroyed ends the restart recoveries that wait only for a node. It returns once
// no group waits for the node and the control group has noticed that the node is down.
func (s *server) declareDestroyed(ctx context.Context, nodeID string) error {
	declarationTime, progressTime := time.Now(), time.Now()
	for {
		survey := s.adminClient.RunDirectSurvey(ctx)
		if hasAnswered(survey, nodeID) {
			return rpc.Errorf(rpc.FailedPrecondition, "node %q is running; stop it, or remove it without --destroyed", nodeID)
		}
		if s.sendDeclarations(ctx, survey, nodeID) {
			declarationTime, progressTime = time.Now(), time.Now()
		}
		groupIDs, awaitedIDs := listBlockedGroups(survey, nodeID)
		if len(awaitedIDs) == 0 {
			progressTime = time.Now()
		}
		switch {
		case len(groupIDs) == 0 && !survey.IsStale && !survey.Map.IsUp(nodeID):
			return nil
		// Each new leader restarts the node's timeout, so elapsed time alone shows no heartbeat.
		case len(groupIDs) == 0 && survey.HasHeartbeat(nodeID) && time.Since(declarationTime) > control.DownDelay.Get(s.runtime.Settings)+declarationTimeout:
			return rpc.Errorf(rpc.FailedPrecondition, "node %q is running and sends heartbeats; stop it, or remove it without --destroyed", nodeID)
		case len(awaitedIDs) > 0 && time.Since(progressTime) > declarationTimeout:
			return rpc.Errorf(rpc.FailedPrecondition, "groups %v wait for %v, and cannot recover by counting node %q alone as empty; "+
				"start the other nodes with their disks, or run `tessera cluster force-recover`", groupIDs, awaitedIDs, nodeID)
		case wait.Sleep(ctx, surveyInterval) != nil:
			return rpc.Errorf(rpc.FailedPrecondition, "groups %v are still recovering; run the command again to wait", groupIDs)
		}
	}
}

// sendDeclarations reports whether any node has accepted one. The caller repeats those that fail.
func (s *server) sendDeclarations(ctx context.Context, survey *clusterstatus.Survey, nodeID string) (isAccepted bool) {
	for _, host := range survey.Hosts {
		if slices.ContainsFunc(host.Replicas, func(replica *controlpb.ReplicaStatus) bool { return replica.DestroyableNode == nodeID }) {
			isAccepted = s.host.DeclareDestroyed(ctx, host.Address, nodeID) == nil || isAccepted
		}
	}
	return isAccepted
}

// listBlockedGroups returns the leaderless groups that the removal of nodeID needs or concerns.
// awaitedIDs are the nodes that those groups wait for, unless a replica is copying a log or a snapshot.
func listBlockedGroups(survey *clusterstatus.Survey, nodeID string) (groupIDs []uint32, awaitedIDs []string) {
	for _, groupID := range survey.ListGroupsToRecover() {
		if _, leader := survey.FindLeader(groupID); leader != nil {
			continue
		}
		var waitingFor []string
		isConcerned, isCopying := groupID == control.GroupID, false
		for _, host := range survey.Hosts {
			replica := clusterstatus.FindReplica(host, groupID)
			waitingFor = append(waitingFor, replica.GetWaitingFor()...)
			isConcerned = isConcerned || slices.Contains(replica.GetMembers(), nodeID)
			isCopying = isCopying || replica.GetRole() == string(multiraft.RoleRecovering) && len(replica.WaitingFor) == 0
		}
		if isConcerned {
			groupIDs = append(groupIDs, groupID)
		}
		if isConcerned && !isCopying {
			awaitedIDs = append(awaitedIDs, waitingFor...)
		}
	}
	return groupIDs, slices.Compact(slices.Sorted(slices.Values(awaitedIDs)))
}
