package leader

import (
	"context"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/control/statemachine"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

func (s *Service) listJobs(ctx context.Context, query *controlpb.JobQuery) (*controlpb.JobList, error) {
	if _, err := s.getLeader(); err != nil {
		return nil, err
	}
	hold, cancel := context.WithTimeout(ctx, control.HeartbeatHoldTime)
	defer cancel()
	if query.KnownVersion > 0 {
		_, _ = s.state.WaitUntil(hold, func(state *statemachine.State) bool { return state.JobVersion+1 != query.KnownVersion })
	}
	if err := s.replica.ReadIndex(ctx); err != nil {
		return nil, err
	}
	list := &controlpb.JobList{}
	return list, s.replica.View(func(stored kv.Reader) error {
		version, jobs := statemachine.ReadJobs(stored)
		list.Version, list.Jobs = version+1, jobs
		for _, job := range list.Jobs {
			if job.Id != query.Id {
				job.Output = nil
			}
		}
		return stored.Err()
	})
}
