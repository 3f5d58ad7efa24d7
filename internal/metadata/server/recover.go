package server

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/control"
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
)

// historySource implements shard.HistorySource.
type historySource struct{ client *control.Client }

func (h historySource) GetCachedHistoryID() string { return h.client.Map().HistoryID }

func (h historySource) ReadHistoryID(ctx context.Context) (historyID string, mapVersion uint64, err error) {
	current, err := h.client.Refresh(ctx)
	if err != nil {
		return "", 0, err
	}
	return current.HistoryID, current.Version, nil
}

// forceRecover rebuilds the groups that have no leader. The history ID changes after the control
// group is back and before any shard is, so no device reads a truncated journal under the old ID.
func (s *server) forceRecover(ctx context.Context, request *controlpb.ForceRecoverRequest) (*controlpb.ForceRecoverResult, error) {
	s.recoveryMutex.Lock()
	defer s.recoveryMutex.Unlock()
	survey, groupIDs, err := s.findStoppedGroups(ctx)
	if err != nil {
		return nil, err
	}
	result := &controlpb.ForceRecoverResult{HistoryId: survey.Map.HistoryID, Groups: groupIDs}
	if len(groupIDs) == 0 && !request.Force {
		return result, s.waitUntilServing(ctx, listGroupIDs(survey)...) // an earlier recovery may be incomplete
	}
	for _, groupID := range groupIDs {
		if len(listSurvivors(survey, groupID)) == 0 {
			return nil, rpc.Errorf(rpc.FailedPrecondition, "no reachable node has a replica of group %d; start one or restore a backup", groupID)
		}
	}
	// A caller that disconnects must not stop the recovery between its steps.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), forceRecoveryTimeout)
	defer cancel()
	s.runtime.Logger.Warn("forcing the recovery of groups", "groups", groupIDs)
	if slices.Contains(groupIDs, control.GroupID) {
		if err := s.recoverGroup(ctx, survey, control.GroupID); err != nil {
			return nil, err
		}
	}
	if err := s.waitUntilServing(ctx, control.GroupID); err != nil {
		return nil, err
	}
	if result.HistoryId, err = s.controlClient.StartNewHistory(ctx); err != nil {
		return nil, fmt.Errorf("change the history ID: %w", err)
	}
	var recoveries errgroup.Group
	for _, groupID := range groupIDs {
		if groupID != control.GroupID {
			recoveries.Go(func() error { return s.recoverGroup(ctx, survey, groupID) })
		}
	}
	if err := recoveries.Wait(); err != nil {
		return nil, err
	}
	err = s.controlClient.Accounts.AppendAudit(ctx, &accounts.AuditEvent{
		Action: "cluster.new_history", Target: result.HistoryId, Detail: fmt.Sprintf("recovered groups %v", groupIDs),
	})
	if err != nil {
		return nil, err
	}
	return result, s.waitUntilServing(ctx, listGroupIDs(survey)...)
}

func listGroupIDs(survey *control.Survey) (groupIDs []uint32) {
	for groupID := range survey.CountGroups() {
		groupIDs = append(groupIDs, groupID)
	}
	return groupIDs
}

func hasAnswered(survey *control.Survey, nodeID string) bool {
	return slices.ContainsFunc(survey.Hosts, func(host *controlpb.HostStatus) bool { return host.NodeId == nodeID })
}

// isStopped reports that a group has no leader, or one that waits for an absent survivor of an earlier forced recovery.
func isStopped(survey *control.Survey, groupID uint32) bool {
	_, leader := survey.FindLeader(groupID)
	return leader == nil || slices.ContainsFunc(leader.WaitingFor, func(nodeID string) bool { return !hasAnswered(survey, nodeID) })
}

// waitUntilServing returns nil once each of the groups has accepted proposals.
func (s *server) waitUntilServing(ctx context.Context, groupIDs ...uint32) error {
	deadline, progressTime := time.Now().Add(forceRecoveryTimeout/2), time.Now()
	for {
		survey := s.controlClient.RunDirectSurvey(ctx)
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
func hasReachableQuorum(survey *control.Survey, groupID uint32) bool {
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
func (s *server) findStoppedGroups(ctx context.Context) (*control.Survey, []uint32, error) {
	deadline, hadQuorum := time.Now().Add(electionGracePeriod), make(map[uint32]bool)
	for {
		survey := s.controlClient.RunDirectSurvey(ctx)
		if ctx.Err() != nil {
			return nil, nil, ctx.Err()
		}
		if survey.CountGroups() == 0 {
			return nil, nil, rpc.Errorf(rpc.FailedPrecondition, "no reachable node has a replica; start one or restore a backup")
		}
		var groupIDs []uint32
		for groupID := range survey.CountGroups() {
			switch stopped := isStopped(survey, groupID); {
			case stopped && !hadQuorum[groupID]:
				groupIDs = append(groupIDs, groupID)
			case !stopped && (hasReachableQuorum(survey, groupID) || time.Until(deadline) < electionGracePeriod/2):
				hadQuorum[groupID] = true
			}
		}
		if len(hadQuorum) == int(survey.CountGroups()) || time.Now().After(deadline) {
			return survey, groupIDs, nil
		}
		time.Sleep(surveyInterval)
	}
}

func listSurvivors(survey *control.Survey, groupID uint32) []multiraft.Peer {
	var survivors []multiraft.Peer
	for _, host := range survey.Hosts {
		role := multiraft.Role(control.FindReplica(host, groupID).GetRole())
		if role != "" && role != multiraft.RoleAbsent && role != multiraft.RoleJoining {
			survivors = append(survivors, multiraft.Peer{NodeID: host.NodeId, Address: host.Address})
		}
	}
	return survivors
}

func (s *server) recoverGroup(ctx context.Context, survey *control.Survey, groupID uint32) error {
	if _, err := s.host.ForceRecover(ctx, multiraft.GroupID(groupID), listSurvivors(survey, groupID)); err != nil {
		return fmt.Errorf("recover group %d: %w", groupID, err)
	}
	return nil
}
