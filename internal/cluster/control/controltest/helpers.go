package controltest

import (
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/clusterstatus"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

func (h *Harness) Authenticate(token string) accounts.Identity {
	h.T.Helper()
	identity, err := h.Gateway.Accounts.Authenticate(h.T.Context(), token)
	require.NoError(h.T, err)
	return identity
}

func (h *Harness) SetOutDelay(delay time.Duration) {
	require.NoError(h.T, h.Gateway.Admin.UpdateSettings(h.T.Context(), map[string]string{control.OutDelay.Key: delay.String()}))
}

// RestartStorage stops a storage node for the given time.
func (h *Harness) RestartStorage(index int, downtime time.Duration) {
	h.Storage[index].Stop()
	time.Sleep(downtime)
	h.Storage[index] = h.StartProcess(h.Storage[index].Runtime)
}

// RestartWithDisk restarts a storage node with a disk size and a source of statistics.
func (h *Harness) RestartWithDisk(index int, diskBytes uint64, statsSources ...func(*control.NodeStats)) {
	h.Storage[index].Stop()
	previous := h.Storage[index].Runtime
	runtime := h.NewRuntime(node.RoleStorage, previous.NodeID, previous.Domain)
	runtime.DiskBytes = diskBytes
	h.Storage[index] = h.StartProcess(runtime, statsSources...)
	require.NoError(h.T, h.Storage[index].WaitReady(h.T.Context()))
}

// NewSurvey returns a survey in which every metadata node is a current voter.
func (h *Harness) NewSurvey() *clusterstatus.Survey {
	survey := &clusterstatus.Survey{Map: h.GetMap(), Reports: h.ListNodeReports().ByNode}
	for _, nodeID := range MetadataIDs {
		replica := &controlpb.ReplicaStatus{Role: "follower", Term: 1, IsVoting: true, Members: MetadataIDs, CurrentVoters: MetadataIDs, VoterCount: uint32(len(MetadataIDs))}
		survey.Hosts = append(survey.Hosts, &controlpb.HostStatus{NodeId: nodeID, Replicas: []*controlpb.ReplicaStatus{replica}})
	}
	survey.Hosts[0].Replicas[0].Role = "leader"
	return survey
}

// FinishChecks reports that the suspect partitions lack no block.
func (h *Harness) FinishChecks() {
	current := h.GetMap()
	require.NoError(h.T, h.Gateway.ReportLosses(h.T.Context(), nil, slices.Collect(maps.Keys(current.Losses.Suspects)), current.Version))
}

// ListNodeReports returns the reports of the first replica, which must be the leader.
func (h *Harness) ListNodeReports() *controlpb.NodeReports {
	reports, err := h.Replicas[0].Service.ListNodeReports(h.T.Context(), nil)
	require.NoError(h.T, err)
	return reports
}
