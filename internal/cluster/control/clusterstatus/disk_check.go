package control

import (
	"context"
	"strings"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// diskCheckTimeout bounds the leader's wait for the storage nodes.
const diskCheckTimeout = 2 * surveyTimeout

// ServeDiskChecks makes this storage node answer the last phase of a survey. hasUnrecordedLoss examines
// the disk, and reports a loss until the disk's ID has been replaced.
func (c *Client) ServeDiskChecks(hasUnrecordedLoss func() bool) {
	rpc.HandleUnary(c.runtime.Server, methodCheckDisk, func(context.Context, *controlpb.Empty) (*controlpb.DiskCheck, error) {
		check := &controlpb.DiskCheck{HasUnrecordedLoss: hasUnrecordedLoss()}
		check.DiskId = c.runtime.Disk.GetState().ID
		return check, nil
	})
}

// checkDisks asks every storage node that is up. The leader does it, because it has the connections.
func (s *Service) checkDisks(ctx context.Context, _ *controlpb.Empty) (*controlpb.DiskChecks, error) {
	ctx, cancel := context.WithTimeout(ctx, diskCheckTimeout)
	defer cancel()
	checks := &controlpb.DiskChecks{ByNode: map[string]*controlpb.DiskCheck{}}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, node := range s.LocalMap().ListNodes(clustermap.RoleStorage) {
		calls.Go(func() {
			if check := new(controlpb.DiskCheck); node.IsUp() && s.probePool.Call(ctx, node.Address, methodCheckDisk, &controlpb.Empty{}, check) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				checks.ByNode[node.ID] = check
			}
		})
	}
	calls.Wait()
	return checks, nil
}

// confirmHealth compares the disks with s.Map before s may report health, because heartbeats describe the past.
func (s *Survey) confirmHealth(ctx context.Context, reader *hostReader) {
	if !s.DescribeCluster().Healthy {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, diskCheckTimeout+surveyTimeout)
	defer cancel()
	var checks controlpb.DiskChecks
	host, _ := s.FindLeader(GroupID)
	_ = reader.callHost(ctx, host, methodCheckDisks, &controlpb.Empty{}, &checks) // After an error no disk is confirmed.
	assignmentCounts := s.Map.CountAssignments()
	for _, node := range s.Map.ListNodes(clustermap.RoleStorage) {
		switch check := checks.ByNode[node.ID]; {
		case !node.IsUp() || assignmentCounts[node.ID] == 0:
		case check == nil:
			s.unconfirmedDisks = append(s.unconfirmedDisks, node.ID)
		case check.HasUnrecordedLoss || check.DiskId != node.DiskID:
			s.damagedDisks = append(s.damagedDisks, node.ID)
		}
	}
}

func (s *Survey) addDiskCheckAlarms(alarms *alarmList) {
	alarms.addIf(len(s.damagedDisks) > 0, api.AlarmNodeFault, "%s: copies, segment files or the data directory have just been lost", strings.Join(s.damagedDisks, ", "))
	alarms.addIf(len(s.unconfirmedDisks) > 0, api.AlarmNodeFault,
		"%s: no confirmation of the segment files within %v", strings.Join(s.unconfirmedDisks, ", "), diskCheckTimeout)
}
