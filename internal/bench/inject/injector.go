// Package inject applies faults to the processes and disks of a local cluster.
package inject

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	faults "github.com/tessera-drive/tessera/internal/base/fault"
	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// Injector applies and undoes faults. Calls for disjoint sets of nodes may be concurrent.
type Injector struct {
	Cluster *localcluster.Manifest
	// Origin is the time from which events are measured.
	Origin time.Time
	// ModifyDisk, if set, wraps every direct change of a data directory.
	ModifyDisk func(directory string, modify func() error) error
	// WaitUntilHealthy, if set, precedes each step of a rolling restart.
	WaitUntilHealthy func(context.Context) error

	mutex  sync.Mutex
	active []*Fault
	events []report.FaultEvent
	// siteDelays are conditions like those of active, which a slow link among those overrides. They are not events.
	siteDelays []*Fault
}

// Fault is an action on a set of nodes.
type Fault struct {
	Action workload.Action
	Nodes  []*localcluster.Node
	// PeerRole, if set, restricts a partition or a slow link to the traffic between Nodes and this role.
	PeerRole node.Role
	// Link holds the parameters of workload.SlowLink, without addresses.
	Link faults.LinkConditions
	// Period and StopDuration are the parameters of workload.DutyCycle and workload.CrashLoop.
	Period, StopDuration time.Duration
	// ReadDelay, SyncDelay and WriteBytesPerSecond are the parameters of workload.SlowDisk.
	ReadDelay, SyncDelay time.Duration
	WriteBytesPerSecond  int64

	// RunListings runs workload.Listing until its context ends.
	RunListings func(context.Context) error

	eventIndex   int
	stopActivity func() error
}

func (f *Fault) listNodeIDs() []string {
	var nodeIDs []string
	for _, member := range f.Nodes {
		nodeIDs = append(nodeIDs, member.ID)
	}
	return nodeIDs
}

// ApplyFault starts fault. workload.Rollback requires an earlier CaptureImage of each node.
func (i *Injector) ApplyFault(fault *Fault) error {
	slog.Debug("applying fault", "action", fault.Action, "nodes", fault.listNodeIDs())
	i.mutex.Lock()
	fault.eventIndex, i.active = len(i.events), append(i.active, fault)
	i.events = append(i.events, report.FaultEvent{
		AtSeconds: time.Since(i.Origin).Seconds(), Action: string(fault.Action), Nodes: fault.listNodeIDs(),
	})
	i.mutex.Unlock()

	var err error
	switch fault.Action {
	case workload.Kill:
		err = localcluster.ForEachNode(fault.Nodes, (*localcluster.Node).Kill)
	case workload.Pause:
		err = localcluster.ForEachNode(fault.Nodes, (*localcluster.Node).Pause)
	case workload.DutyCycle:
		i.startCycle(fault, (*localcluster.Node).Pause, (*localcluster.Node).Resume)
	case workload.CrashLoop:
		i.startCycle(fault, (*localcluster.Node).Kill, i.startIfExited)
	case workload.Listing:
		fault.startActivity(fault.RunListings)
	case workload.RollingRestart:
		err = i.restartInTurn(fault.Nodes)
	case workload.Wipe:
		err = i.killAndModifyDisks(fault.Nodes, wipeDisk)
	case workload.Rollback:
		err = i.killAndModifyDisks(fault.Nodes, restoreImage)
	case workload.PowerLoss:
		err = i.killAndModifyDisks(fault.Nodes, revertUnsyncedWrites)
	case workload.Corrupt:
		// A metadata node rereads its log only when it starts. Without a restart, undetected damage would accumulate on a majority.
		if fault.Nodes[0].Role == node.RoleMetadata {
			err = localcluster.ForEachNode(fault.Nodes, (*localcluster.Node).Kill)
		}
		err = errors.Join(err, i.modifyDisks(fault.Nodes, flipBits))
	default:
		err = i.writeConditions()
	}
	if err != nil {
		return fmt.Errorf("apply %s to %v: %w", fault.Action, fault.listNodeIDs(), err)
	}
	return nil
}

// UndoFault ends fault. Like a service manager, it restarts nodes that exited because of it.
func (i *Injector) UndoFault(fault *Fault) error {
	slog.Debug("undoing fault", "action", fault.Action, "nodes", fault.listNodeIDs())
	i.mutex.Lock()
	i.active = slices.DeleteFunc(i.active, func(other *Fault) bool { return other == fault })
	i.events[fault.eventIndex].RecoveredAtSeconds = new(time.Since(i.Origin).Seconds())
	i.mutex.Unlock()

	switch fault.Action {
	case workload.Pause:
		return localcluster.ForEachNode(fault.Nodes, (*localcluster.Node).Resume)
	case workload.Kill, workload.Wipe, workload.Rollback, workload.PowerLoss, workload.Corrupt:
		return localcluster.ForEachNode(fault.Nodes, i.startIfExited)
	case workload.DutyCycle, workload.CrashLoop, workload.Listing:
		return fault.stopActivity()
	case workload.RollingRestart:
		return nil
	case workload.FullDisk, workload.FailFsync:
		return errors.Join(i.writeConditions(), localcluster.ForEachNode(fault.Nodes, i.startIfExited))
	default:
		return i.writeConditions()
	}
}

// RecordOperation runs operate, which changes nodes as an operator would, and lists it among the events.
func (i *Injector) RecordOperation(name string, nodes []*localcluster.Node, operate func() error) error {
	slog.Debug("starting operation", "name", name, "nodes", (&Fault{Nodes: nodes}).listNodeIDs())
	event := report.FaultEvent{AtSeconds: time.Since(i.Origin).Seconds(), Action: name, Nodes: (&Fault{Nodes: nodes}).listNodeIDs()}
	err := operate()
	event.RecoveredAtSeconds = new(time.Since(i.Origin).Seconds())
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.events = append(i.events, event)
	return err
}

// ChangeNodes runs change, which may modify Cluster.Nodes, while no other call reads them.
func (i *Injector) ChangeNodes(change func() error) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return change()
}

// ListEvents returns every fault so far.
func (i *Injector) ListEvents() []report.FaultEvent {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return slices.Clone(i.events)
}

// ListProcesses maps the process ID of each node to its role.
func (i *Injector) ListProcesses() map[int]string {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	roles := map[int]string{}
	for _, member := range i.Cluster.Nodes {
		roles[member.PID] = string(member.Role)
	}
	return roles
}

func (i *Injector) startIfExited(member *localcluster.Node) error {
	if member.IsRunning() {
		return nil
	}
	i.mutex.Lock() // Start writes member.PID.
	defer i.mutex.Unlock()
	return member.Start()
}

func (i *Injector) killAndModifyDisks(nodes []*localcluster.Node, modify func(*localcluster.Node) error) error {
	if err := localcluster.ForEachNode(nodes, (*localcluster.Node).Kill); err != nil {
		return err
	}
	return i.modifyDisks(nodes, modify)
}

func (i *Injector) modifyDisks(nodes []*localcluster.Node, modify func(*localcluster.Node) error) error {
	return localcluster.ForEachNode(nodes, func(member *localcluster.Node) error {
		if i.ModifyDisk == nil {
			return modify(member)
		}
		return i.ModifyDisk(member.DataDirectory, func() error { return modify(member) })
	})
}
