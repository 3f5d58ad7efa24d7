package multiraft

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/raft/core"
	"github.com/tessera-drive/tessera/internal/transport/latency"
	"github.com/tessera-drive/tessera/internal/transport/latency/latencypb"
)

const (
	// handoverTimeout ends a handover that no voter accepts, as when all of them stop.
	handoverTimeout      = 500 * time.Millisecond
	handoverPollInterval = 10 * time.Millisecond
)

// AvoidsSlowLeaders can be turned off to keep leadership on a node that is far from the gateways on purpose; see journal/half-failed-machines.md.
var AvoidsSlowLeaders = settings.Bool("metadata.avoid_slow_leaders", true,
	"Whether leadership leaves a metadata node that most gateways, or most of its peers, find slow or unreachable.")

// slowNodes guards a judge and its latest verdicts.
type slowNodes struct {
	mutex    sync.Mutex
	judge    *latency.Judge
	verdicts []latency.Verdict
}

func (s *slowNodes) addReport(report *latencypb.Report) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.judge.AddReport(report, time.Now())
}

func (s *slowNodes) evaluate() (previous, current []latency.Verdict) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, s.verdicts = s.verdicts, s.judge.Evaluate(time.Now())
	return previous, s.verdicts
}

// ListSlowNodes returns the nodes that MonitorLatency has demoted. The caller must not modify the result.
func (h *Host) ListSlowNodes() []latency.Verdict {
	h.slowNodes.mutex.Lock()
	defer h.slowNodes.mutex.Unlock()
	return h.slowNodes.verdicts
}

// MonitorLatency moves leadership away from slow nodes until ctx ends. It probes the metadata nodes
// and the gateways that listAddresses returns, and receives the complaints of both.
func (h *Host) MonitorLatency(ctx context.Context, listAddresses func(node.Role) []string) {
	h.slowNodes.judge = latency.NewJudge()
	gateways := &latency.Prober{Pool: h.messagePool, ListAddresses: func() []string { return listAddresses(node.RoleGateway) }}
	peers := &latency.Prober{
		Pool: h.messagePool,
		ListAddresses: func() []string {
			return slices.DeleteFunc(listAddresses(node.RoleMetadata), func(address string) bool { return address == h.runtime.Address })
		},
		BuildReport: func(table latency.Table) *latencypb.Report {
			complaints := slices.Concat(table.ListComplaints(), gateways.GetTable().ListComplaints())
			report := &latencypb.Report{Caller: h.runtime.Address, CallerRole: string(node.RoleMetadata), Complaints: complaints}
			h.slowNodes.addReport(report)
			return report
		},
	}
	// Raft messages queue on this node's own connections, which only its own probes share.
	var cpu latency.CPUMeter
	latency.HandleProbes(h.runtime.Server, func(reply *latencypb.Reply) {
		reply.DelayNs, reply.CpuFraction = int64(h.getStorageDelay()+peers.GetCurrentMinRoundTrip()), cpu.GetFraction()
	}, h.slowNodes.addReport)
	var probers sync.WaitGroup
	defer probers.Wait()
	probers.Go(func() { gateways.Run(ctx) })
	probers.Go(func() { peers.Run(ctx) })
	for wait.Sleep(ctx, core.TickInterval) == nil {
		h.applyVerdicts(h.slowNodes.evaluate())
	}
}

func (h *Host) applyVerdicts(previous, verdicts []latency.Verdict) {
	var addresses []string
	for _, verdict := range verdicts {
		if !slices.ContainsFunc(previous, func(other latency.Verdict) bool { return other.Address == verdict.Address }) {
			h.runtime.Logger.Info("a node is slow or unreachable", "address", verdict.Address, "evidence", verdict.Evidence)
		}
		if AvoidsSlowLeaders.Get(h.runtime.Settings) {
			addresses = append(addresses, verdict.Address)
		}
	}
	if current := h.driver.Load(); current != nil && len(previous)+len(verdicts) > 0 {
		current.post(func() { current.protocol.SetDemotedAddresses(addresses) })
	}
}

// HandOverLeadership precedes a shutdown. It returns when other nodes lead this node's groups, or after handoverTimeout.
func (h *Host) HandOverLeadership() {
	current := h.driver.Load()
	if current == nil {
		return
	}
	current.post(current.protocol.Resign)
	var ledGroups []*Group
	for _, status := range h.ListStatuses() {
		if status.Role == RoleLeader && len(status.Members) > 1 {
			ledGroups = append(ledGroups, h.Group(status.Group))
		}
	}
	isPending := func(handle *Group) bool {
		leader := handle.Status().Leader.NodeID
		return leader == "" || leader == h.runtime.NodeID
	}
	for deadline := time.Now().Add(handoverTimeout); slices.ContainsFunc(ledGroups, isPending) && time.Now().Before(deadline); {
		time.Sleep(handoverPollInterval)
	}
}
