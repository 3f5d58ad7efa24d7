package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tessera-drive/tessera/internal/bench/diskcheck"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/inject"
	"github.com/tessera-drive/tessera/internal/bench/runner"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// operation is a change, or a mistake, of an operator.
type operation struct {
	name     string
	target   *localcluster.Node
	duration time.Duration
	execute  func(*run, context.Context, operation) error
}

// newOperationPlanner returns a plan that runs execute on a node with one of roles, while a storage
// node in another domain has a fault that keeps its disk.
func newOperationPlanner(name string, execute func(*run, context.Context, operation) error, roles ...node.Role) func(*planner) round {
	return func(p *planner) round {
		target := p.shuffleNodes(roles[p.random.IntN(len(roles))])[0]
		planned := round{operation: &operation{name, target, p.sampleDuration(500*time.Millisecond, 9*time.Second), execute}}
		if other := p.shuffleNodes(node.RoleStorage)[0]; other.Domain != target.Domain {
			planned.faults = append(planned.faults, p.sampleFault(statelessActions, other))
		}
		return planned
	}
}

func (r *run) runOperation(ctx context.Context, planned operation) error {
	return r.injector.RecordOperation(planned.name, []*localcluster.Node{planned.target}, func() error {
		ctx, cancel := context.WithTimeout(ctx, r.RecoveryTimeout)
		defer cancel()
		return planned.execute(r, ctx, planned)
	})
}

// replaceNode adds a node to the target's domain, drains and removes the target, and destroys its disk.
func (r *run) replaceNode(ctx context.Context, planned operation) error {
	cluster, target := r.cluster.GetTemporary(), planned.target
	if err := r.injector.ChangeNodes(func() error {
		added, err := cluster.PlanNode(target.Role, target.Domain)
		if err != nil {
			return err
		}
		if added.Role == node.RoleStorage {
			r.monitor.AddDisk(diskcheck.Disk{Directory: added.DataDirectory, Domain: added.Domain})
		}
		return added.Start()
	}); err != nil {
		return err
	}
	if err := cluster.Nodes[len(cluster.Nodes)-1].WaitUntilReady(ctx); err != nil {
		return err
	}
	// The command may be refused while the other fault lasts.
	for {
		command := localcluster.NewChildCommand(ctx, target.Command[0], "node", "remove", target.ID)
		command.Env = append(os.Environ(), cluster.BuildClientEnvironment(cluster.AdminToken)...)
		output, err := command.CombinedOutput()
		if err == nil {
			break
		}
		if !runner.SleepUntil(ctx, time.Now().Add(time.Second)) {
			r.violations = append(r.violations, history.NewViolation(history.Recovery, "node remove %s: %v: %s", target.ID, err, output))
			return nil
		}
	}
	r.removedNodes = append(r.removedNodes, target)
	return errors.Join(r.injector.ChangeNodes(func() error { return cluster.ForgetNode(target) }), r.monitor.ModifyDisk(target.DataDirectory, target.Wipe))
}

// moveNode restarts the target at another address.
func (r *run) moveNode(ctx context.Context, planned operation) error {
	if err := planned.target.Kill(); err != nil {
		return err
	}
	runner.SleepUntil(ctx, time.Now().Add(planned.duration))
	return r.injector.ChangeNodes(func() error {
		return errors.Join(r.cluster.GetTemporary().ReassignAddress(planned.target), planned.target.Start())
	})
}

// cloneNode runs a copy of the target beside it.
func (r *run) cloneNode(ctx context.Context, planned operation) error {
	if err := inject.CaptureImage(planned.target); err != nil {
		return err
	}
	clone, err := r.cluster.GetTemporary().NewClone(planned.target, inject.GetImageDirectory(planned.target))
	if err == nil {
		err = clone.Start()
	}
	if err != nil {
		return err
	}
	runner.SleepUntil(ctx, time.Now().Add(planned.duration))
	r.removedNodes = append(r.removedNodes, clone)
	return clone.Wipe()
}

// unmountDisk puts an empty directory at the path of the running target's data, as a lazy unmount
// does. It then restores the data and restarts the node.
func (r *run) unmountDisk(ctx context.Context, planned operation) error {
	directory := planned.target.DataDirectory
	detached := directory + ".unmounted"
	if err := r.monitor.ModifyDisk(directory, func() error { return errors.Join(os.Rename(directory, detached), os.Mkdir(directory, 0o700)) }); err != nil {
		return fmt.Errorf("unmount the disk of %s: %w", planned.target.ID, err)
	}
	runner.SleepUntil(ctx, time.Now().Add(planned.duration))
	if err := r.monitor.ModifyDisk(directory, func() error { return errors.Join(planned.target.Wipe(), os.Rename(detached, directory)) }); err != nil {
		return fmt.Errorf("mount the disk of %s: %w", planned.target.ID, err)
	}
	return r.injector.ChangeNodes(planned.target.Start)
}
