package server

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	// electionGracePeriod separates a group that has lost its quorum from one in an election.
	electionGracePeriod = 4 * time.Second
	surveyInterval      = 250 * time.Millisecond
	// stalledRecoveryTimeout is how long a recovery command waits for a group that makes no progress.
	stalledRecoveryTimeout = 15 * time.Second
	forceRecoveryTimeout   = 2 * time.Minute
	// recoveryRetryTimeout is how long a retry receives the result of a recovery, instead of running again.
	recoveryRetryTimeout = time.Minute
)

type finishedRecovery struct {
	requestID string
	result    *controlpb.ForceRecoverResult
	endTime   time.Time
}

// forcedRecovery is one run of the command.
type forcedRecovery struct {
	*server
	// addresses are those that the caller was given.
	addresses []string
	// runningAddressesByNode holds every metadata node that has answered the caller, this node or a witness.
	runningAddressesByNode map[string]string
}

func (s *forcedRecovery) addRunningNodes(addressesByNode map[string]string) {
	for nodeID, address := range addressesByNode {
		s.runningAddressesByNode[nodeID] = strings.Clone(address) // The pool retains it beyond the RPC buffer.
	}
}

func (s *forcedRecovery) runSurvey(ctx context.Context) *clusterstatus.Survey {
	survey := s.adminClient.RunRecoverySurvey(ctx, slices.AppendSeq(slices.Clone(s.addresses), maps.Values(s.runningAddressesByNode)))
	for _, host := range survey.Hosts {
		s.runningAddressesByNode[host.NodeId] = host.Address
	}
	return survey
}

func (s *server) forceRecover(ctx context.Context, request *controlpb.ForceRecoverRequest) (*controlpb.ForceRecoverResult, error) {
	s.recoveryMutex.Lock()
	defer s.recoveryMutex.Unlock()
	if request.RequestId != "" && request.RequestId == s.lastRecovery.requestID && time.Since(s.lastRecovery.endTime) < recoveryRetryTimeout {
		return s.lastRecovery.result, nil
	}
	recovery := &forcedRecovery{server: s, runningAddressesByNode: make(map[string]string)}
	for _, address := range request.Addresses {
		recovery.addresses = append(recovery.addresses, strings.Clone(address))
	}
	recovery.addRunningNodes(request.ReachedAddressesByNode)
	result, err := recovery.recoverGroups(ctx, request)
	if err == nil && (len(result.Groups) > 0 || request.Force) {
		s.lastRecovery = finishedRecovery{strings.Clone(request.RequestId), result, time.Now()}
	}
	return result, err
}

// recoverGroups rebuilds the groups that have no leader. The history ID changes after the control
// group is back and before any shard serves again, so no device reads a truncated journal under the old ID.
func (s *forcedRecovery) recoverGroups(ctx context.Context, request *controlpb.ForceRecoverRequest) (*controlpb.ForceRecoverResult, error) {
	survey, groupIDs, err := s.findStoppedGroups(ctx)
	if err != nil {
		return nil, err
	}
	witnesses := s.adminClient.ReadWitnessReports(ctx, survey)
	s.addRunningNodes(witnesses.ReachedAddressesByNode)
	if len(groupIDs) > 0 && !request.AssumeStopped {
		if err := checkAbsentNodes(ctx, survey, witnesses); err != nil {
			return nil, err
		}
	}
	if len(groupIDs) > 0 {
		survey = s.runSurvey(ctx) // It follows the probes, so it includes a node that resumed during them.
		groupIDs = slices.DeleteFunc(groupIDs, func(groupID uint32) bool { return !isStopped(survey, groupID) })
	}
	result := &controlpb.ForceRecoverResult{HistoryId: survey.Map.HistoryID, Groups: groupIDs}
	if len(groupIDs) == 0 && !request.Force {
		if err := s.waitUntilServing(ctx, survey.ListGroupsToRecover()...); err != nil { // an earlier recovery may be incomplete
			return nil, err
		}
		if !hasRevertedHistory(s.runSurvey(ctx), witnesses.Counters) {
			return result, nil
		}
	}
	if len(groupIDs) > 0 {
		if err := checkSurvivors(survey, s.runtime.NodeID, s.runningAddressesByNode); err != nil {
			return nil, err
		}
	}
	if !request.DiscardSplits && !canAdoptSplits(survey) {
		if err := checkSplitsAreKnown(survey, groupIDs); err != nil {
			return nil, err
		}
	}
	// A caller that disconnects must not stop the recovery between its steps.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), forceRecoveryTimeout)
	defer cancel()
	for _, groupID := range groupIDs {
		if err := s.checkGroupHasSurvivor(ctx, survey, groupID); err != nil {
			return nil, err
		}
	}
	s.runtime.Logger.Warn("forcing the recovery of groups", "groups", groupIDs)
	// The time orders recoveries that have no survivor or witness in common.
	minimumEpoch := max(witnesses.Counters.RecoveryEpoch+1, uint64(max(time.Now().Unix(), 0)))
	if slices.Contains(groupIDs, control.GroupID) {
		commands, err := s.adminClient.BuildRecoveryCommands(ctx, survey)
		if err != nil {
			return nil, err
		}
		if err := s.recoverGroup(ctx, survey, control.GroupID, minimumEpoch, commands...); err != nil {
			return nil, err
		}
	}
	if err := s.waitUntilServing(ctx, control.GroupID); err != nil {
		return nil, err
	}
	adoptedSplits, recoveredIDs, err := s.findLostSplits(ctx, survey, groupIDs, witnesses.Counters, minimumEpoch)
	if err != nil && !request.DiscardSplits {
		return nil, rpc.Errorf(rpc.FailedPrecondition, "cannot read the shards whose splits the survivors lack (%v); "+
			"run the command again, with --discard-splits if you accept the loss of their commits", err)
	}
	if result.HistoryId, err = s.adminClient.StartNewHistory(ctx, witnesses.Counters, adoptedSplits, groupIDs...); err != nil {
		return nil, fmt.Errorf("change the history ID: %w", err)
	}
	var recoveries errgroup.Group
	for _, groupID := range groupIDs {
		if groupID != control.GroupID && !slices.Contains(recoveredIDs, groupID) {
			recoveries.Go(func() error { return s.recoverGroup(ctx, survey, groupID, minimumEpoch) })
		}
	}
	if err := recoveries.Wait(); err != nil {
		return nil, err
	}
	return result, s.waitUntilServing(ctx, survey.ListGroupsToRecover()...)
}

func hasAnswered(survey *clusterstatus.Survey, nodeID string) bool {
	return slices.ContainsFunc(survey.Hosts, func(host *controlpb.HostStatus) bool { return host.NodeId == nodeID })
}

// hasRevertedHistory reports that the control leader is in an earlier history than observed, so the other nodes ignore its map.
// The replicas that a forced recovery left out elect such a leader if all its survivors lose their disks.
func hasRevertedHistory(survey *clusterstatus.Survey, observed *controlpb.HistoryCounters) bool {
	host, _ := survey.FindLeader(control.GroupID)
	return host.GetMapVersion() > 0 && host.MapVersion>>clustermap.HistoryNumberShift < observed.MapVersion>>clustermap.HistoryNumberShift
}

// isStopped reports that a group has no leader, or one that an earlier forced recovery left out, or one that waits for an absent survivor of it.
func isStopped(survey *clusterstatus.Survey, groupID uint32) bool {
	_, leader := survey.FindLeader(groupID)
	return leader == nil || leader.RecoveryEpoch < survey.Map.GetGroupEpoch(groupID) ||
		slices.ContainsFunc(leader.WaitingFor, func(nodeID string) bool { return !hasAnswered(survey, nodeID) })
}

// waitUntilServing returns nil once each of the groups has accepted proposals.
func (s *forcedRecovery) waitUntilServing(ctx context.Context, groupIDs ...uint32) error {
	deadline, progressTime := time.Now().Add(forceRecoveryTimeout/2), time.Now()
	for {
		survey := s.runSurvey(ctx)
		groupIDs = slices.DeleteFunc(groupIDs, func(groupID uint32) bool {
			_, leader := survey.FindLeader(groupID)
			return leader != nil && len(leader.WaitingFor) == 0
		})
		if !slices.ContainsFunc(groupIDs, func(groupID uint32) bool { return isStopped(survey, groupID) }) {
			progressTime = time.Now()
		}
		switch {
		case len(groupIDs) == 0:
			return nil
		case time.Since(progressTime) > stalledRecoveryTimeout:
			return rpc.Errorf(rpc.FailedPrecondition, "groups %v lost their leader or a survivor during the recovery; run the command again", groupIDs)
		case time.Now().After(deadline) || wait.Sleep(ctx, surveyInterval) != nil:
			return rpc.Errorf(rpc.FailedPrecondition, "groups %v still copy their state to the survivors, and refuse commits until then; run the command again to wait", groupIDs)
		}
	}
}

// hasReachableQuorum reports that a majority of the group's members answered the survey, its leader included.
func hasReachableQuorum(survey *clusterstatus.Survey, groupID uint32) bool {
	_, leader := survey.FindLeader(groupID)
	answerCount := 0
	for _, nodeID := range leader.GetMembers() {
		if hasAnswered(survey, nodeID) {
			answerCount++
		}
	}
	return 2*answerCount > len(leader.GetMembers())
}

// findStoppedGroups returns the groups that are stopped at the end of electionGracePeriod and had no quorum during it.
// A leader keeps its role for a moment after it loses its quorum, so the role alone counts only in the second half.
func (s *forcedRecovery) findStoppedGroups(ctx context.Context) (*clusterstatus.Survey, []uint32, error) {
	deadline, hadQuorum := time.Now().Add(electionGracePeriod), make(map[uint32]bool)
	for {
		survey := s.runSurvey(ctx)
		if ctx.Err() != nil {
			return nil, nil, ctx.Err()
		}
		if survey.CountGroups() == 0 {
			return nil, nil, rpc.Errorf(rpc.FailedPrecondition, "no reachable node has a replica; start one or restore a backup")
		}
		var groupIDs []uint32
		for _, groupID := range survey.ListGroupsToRecover() {
			switch stopped := isStopped(survey, groupID); {
			case stopped && !hadQuorum[groupID]:
				groupIDs = append(groupIDs, groupID)
			case !stopped && (hasReachableQuorum(survey, groupID) || time.Until(deadline) < electionGracePeriod/2):
				hadQuorum[groupID] = true
			}
		}
		if len(hadQuorum) == len(survey.ListGroupsToRecover()) || time.Now().After(deadline) {
			return survey, groupIDs, nil
		}
		time.Sleep(surveyInterval)
	}
}

func (s *forcedRecovery) checkGroupHasSurvivor(ctx context.Context, survey *clusterstatus.Survey, groupID uint32) error {
	for _, host := range survey.Hosts {
		report, err := s.host.ReadReport(ctx, multiraft.GroupID(groupID), multiraft.Peer{NodeID: host.NodeId, Address: host.Address})
		if err != nil || report.LastIndex > 0 {
			return err
		}
	}
	return rpc.Errorf(rpc.FailedPrecondition, "no reachable node has a replica of group %d; start one or restore a backup", groupID)
}

// recoverGroup inspects every host again, so it fails if the storage of one has closed since the survey.
func (s *forcedRecovery) recoverGroup(ctx context.Context, survey *clusterstatus.Survey, groupID uint32, minimumEpoch uint64, commands ...[]byte) error {
	var peers []multiraft.Peer
	for _, host := range survey.Hosts {
		peers = append(peers, multiraft.Peer{NodeID: host.NodeId, Address: host.Address})
	}
	if _, err := s.host.ForceRecover(ctx, multiraft.GroupID(groupID), peers, survey.Map.GetGroupEpoch(groupID), minimumEpoch, commands...); err != nil {
		return fmt.Errorf("recover group %d: %w", groupID, err)
	}
	return nil
}
