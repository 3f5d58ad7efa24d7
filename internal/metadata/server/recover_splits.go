package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/resharding"
)

// adoptionVersion is the first version whose nodes read MapUpdate.AdoptedSplits.
const adoptionVersion = 5

func canAdoptSplits(survey *clusterstatus.Survey) bool {
	return !slices.ContainsFunc(survey.Hosts, func(host *controlpb.HostStatus) bool { return host.SupportedVersion < adoptionVersion })
}

// findLostSplits returns the splits that the recovered control group lacks, and that the parents among stoppedIDs may lack too.
// Only a leader can report the origin of a child, so it first recovers the unrouted groups of stoppedIDs, which no device
// reads under their former history ID. It returns those in recoveredIDs, also with an error.
func (s *forcedRecovery) findLostSplits(ctx context.Context, survey *clusterstatus.Survey, stoppedIDs []uint32,
	observed *controlpb.HistoryCounters, minimumEpoch uint64) (splits []routing.Split, recoveredIDs []uint32, err error) {
	if !canAdoptSplits(survey) || !slices.ContainsFunc(stoppedIDs, func(groupID uint32) bool { return groupID != control.GroupID }) {
		return nil, nil, nil
	}
	// survey starts from the cached map of this node, which may have splits that no survivor has.
	var addresses []string
	for _, host := range survey.Hosts {
		addresses = append(addresses, host.Address)
	}
	uncached := clusterstatus.RunSurvey(ctx, s.controlClient.Pool(), addresses)
	if uncached.IsStale {
		return nil, nil, errors.New("the control group has no leader")
	}
	routes := uncached.Map.GetRoutes()
	isRouted := func(groupID uint32) bool { return groupID == control.GroupID || routes.IsRouted(int(groupID)-1) }
	unroutedIDs := slices.DeleteFunc(survey.ListGroupsToRecover(), isRouted)
	if !slices.ContainsFunc(unroutedIDs, func(groupID uint32) bool {
		_, isPending := uncached.Map.FindPendingSplit(int(groupID) - 1) // The parent itself asks the child of a pending split.
		return !isPending
	}) || !slices.ContainsFunc(stoppedIDs, func(groupID uint32) bool { return groupID != control.GroupID && isRouted(groupID) }) {
		return nil, nil, nil
	}
	for _, groupID := range unroutedIDs {
		if slices.Contains(stoppedIDs, groupID) {
			if err := s.recoverGroup(ctx, survey, groupID, minimumEpoch); err != nil {
				return nil, recoveredIDs, err
			}
			recoveredIDs = append(recoveredIDs, groupID)
		}
	}
	if err := s.waitUntilServing(ctx, slices.Clone(unroutedIDs)...); err != nil {
		return nil, recoveredIDs, err
	}
	adoption := resharding.Adoption{Routes: routes, Reports: map[int]resharding.ShardReport{}, RecoveryVersions: map[int]uint64{}}
	for _, groupID := range stoppedIDs {
		adoption.RecoveryVersions[int(groupID)-1] = getRecoveryVersion(survey, groupID, observed.MapVersion)
	}
	current := s.runSurvey(ctx)
	for _, groupID := range survey.ListGroupsToRecover() {
		if groupID != control.GroupID && (!isRouted(groupID) || !slices.Contains(stoppedIDs, groupID)) {
			if adoption.Reports[int(groupID)-1], err = s.readShardReport(ctx, current, groupID); err != nil {
				return nil, recoveredIDs, fmt.Errorf("group %d: %w", groupID, err)
			}
		}
	}
	splits = adoption.ListSplits()
	s.runtime.Logger.Warn("examined the groups that the recovered map does not route", "groups", unroutedIDs, "adopted_splits", splits)
	return splits, recoveredIDs, nil
}

// getRecoveryVersion returns a value of resharding.Adoption.RecoveryVersions. observedVersion is the highest that any node has seen.
func getRecoveryVersion(survey *clusterstatus.Survey, groupID uint32, observedVersion uint64) (mapVersion uint64) {
	for _, host := range survey.Hosts {
		if replica := clusterstatus.FindReplica(host, groupID); replica.GetRecoveryEpoch() > 0 {
			mapVersion = max(mapVersion, cmp.Or(replica.HistoryMapVersion, observedVersion))
		}
	}
	return mapVersion
}

func (s *forcedRecovery) readShardReport(ctx context.Context, survey *clusterstatus.Survey, groupID uint32) (report resharding.ShardReport, err error) {
	host, _ := survey.FindLeader(groupID)
	if host == nil {
		return report, errors.New("it has no leader")
	}
	ctx, cancel := context.WithTimeout(ctx, stalledRecoveryTimeout)
	defer cancel()
	network, shardIndex := s.shardService.SplitNetwork, int(groupID)-1
	answer, err := network.QueryLeaderAt(ctx, host.Address, shardIndex, &journalpb.Query{Type: journalpb.Query_GET_SPLIT_STATUS})
	if report.Status = answer.GetSplitStatus(); err != nil || !report.Status.GetOrigin().GetIsActive() {
		return report, err
	}
	query := &journalpb.Query{Type: journalpb.Query_LIST_ALL_NAMESPACES, Coverage: report.Status.GetCoverage(), Limit: 1}
	answer, err = network.QueryLeaderAt(ctx, host.Address, shardIndex, query)
	for _, summary := range answer.GetSummaries() {
		report.NamespaceIDs = append(report.NamespaceIDs, summary.Namespace)
	}
	return report, err
}
