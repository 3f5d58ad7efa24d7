package revocations

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// After a restore onto new metadata nodes, the former ones can start again and form a second cluster, which lacks the later
// commits and revocations. Only the storage nodes know both, so a gateway asks them whether its history has been replaced.
const (
	historyProbeInterval = time.Second
	historyProbeTimeout  = time.Second
	// requiredWitnessCount keeps one storage node from stopping a gateway.
	requiredWitnessCount = 2
)

var errHistoryReplaced = api.NewProblem(api.CodeUnavailable, "a restore or a forced recovery has replaced the history of this gateway's metadata nodes; "+
	"if this lasts, stop those nodes, and start the gateway with the current seeds")

func (h *Holder) checkHistoryNumber(probed *uint64) error {
	if number := h.getMap().GetHistoryNumber(); probed != nil && *probed < number {
		return &rpc.Error{Code: rpc.StaleBase, Hint: strconv.FormatUint(number, 10), Message: "this node has a later history"}
	}
	return nil
}

// probeForLaterHistory asks some of the storage nodes that isSelected accepts.
func (l *Log) probeForLaterHistory(ctx context.Context, isSelected func(*clustermap.Node) bool) {
	ctx, cancel := context.WithTimeout(ctx, historyProbeTimeout)
	defer cancel()
	current := l.control.Map()
	witnesses := selectAcrossDomains(slices.DeleteFunc(current.ListNodes(clustermap.RoleStorage), func(member *clustermap.Node) bool { return !isSelected(member) }))
	numbers := make([]uint64, len(witnesses))
	var calls sync.WaitGroup
	for index, witness := range witnesses {
		calls.Go(func() {
			_, err := callJSON[uint64](ctx, l.pool, witness.Address, methodStoreGrants, storeRequest{ProbedHistoryNumber: new(current.GetHistoryNumber())})
			if refusal, isRefusal := errors.AsType[*rpc.Error](err); isRefusal && refusal.Code == rpc.StaleBase {
				numbers[index], _ = strconv.ParseUint(refusal.Hint, 10, 64)
			}
		})
	}
	calls.Wait()
	if slices.Sort(numbers); len(numbers) >= requiredWitnessCount {
		if number := numbers[len(numbers)-requiredWitnessCount]; number > l.laterHistoryNumber.Load() {
			l.laterHistoryNumber.Store(number)
			l.logger.Warn("storage nodes have a later history, so this gateway does not serve until its metadata nodes have it too", "history_number", number)
		}
	}
}

// probeSilentNodes runs until ctx ends. A storage node that is up in this history has no later one, so a healthy cluster sends no probe.
func (l *Log) probeSilentNodes(ctx context.Context) {
	for wait.Sleep(ctx, historyProbeInterval) == nil {
		l.probeForLaterHistory(ctx, func(member *clustermap.Node) bool { return !member.IsUp() })
	}
}

func (l *Log) checkHistoryIsCurrent() error {
	if number := l.laterHistoryNumber.Load(); number > 0 && number > l.control.Map().GetHistoryNumber() {
		return errHistoryReplaced
	}
	return nil
}
