package metadata

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/control"
	"github.com/tessera-drive/tessera/internal/control/controlpb"
	"github.com/tessera-drive/tessera/internal/multiraft"
	"github.com/tessera-drive/tessera/internal/rpc"
)

const (
	// electionGracePeriod separates a group that has lost its quorum from one in an election.
	electionGracePeriod  = 4 * time.Second
	surveyInterval       = 250 * time.Millisecond
	forceRecoveryTimeout = 2 * time.Minute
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
		return result, nil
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
	return result, s.controlClient.AppendAudit(ctx, &control.AuditEvent{
		Action: "cluster.new_history", Target: result.HistoryId, Detail: fmt.Sprintf("recovered groups %v", groupIDs),
	})
}

// findStoppedGroups returns the groups that have no leader throughout electionGracePeriod.
func (s *server) findStoppedGroups(ctx context.Context) (*control.Survey, []uint32, error) {
	deadline, hadLeader := time.Now().Add(electionGracePeriod), make(map[uint32]bool)
	for {
		survey := s.controlClient.RunSurvey(ctx)
		if ctx.Err() != nil {
			return nil, nil, ctx.Err()
		}
		if survey.CountGroups() == 0 {
			return nil, nil, rpc.Errorf(rpc.FailedPrecondition, "no reachable node has a replica; start one or restore a backup")
		}
		var groupIDs []uint32
		for groupID := range survey.CountGroups() {
			if host, _ := survey.FindLeader(groupID); host != nil {
				hadLeader[groupID] = true
			} else if !hadLeader[groupID] {
				groupIDs = append(groupIDs, groupID)
			}
		}
		if len(groupIDs) == 0 || time.Now().After(deadline) {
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
