package leader

import (
	"context"
	"sync"

	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// checkDisks asks every storage node that is up. The leader does it, because it has the connections.
func (s *Service) checkDisks(ctx context.Context, _ *controlpb.Empty) (*controlpb.DiskChecks, error) {
	ctx, cancel := context.WithTimeout(ctx, control.DiskCheckTimeout)
	defer cancel()
	checks := &controlpb.DiskChecks{ByNode: map[string]*controlpb.DiskCheck{}}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range s.LocalMap().ListNodes(clustermap.RoleStorage) {
		calls.Go(func() {
			if check := new(controlpb.DiskCheck); node.IsUp() && s.probePool.Call(ctx, node.Address, control.MethodCheckDisk, &controlpb.Empty{}, check) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				checks.ByNode[node.ID] = check
			}
		})
	}
	calls.Wait()
	return checks, nil
}
