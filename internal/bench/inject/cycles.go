package inject

import (
	"context"
	"errors"
	"time"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

const restartTimeout = 2 * time.Minute

// startActivity calls run on its own goroutine. f.stopActivity cancels it and returns its result.
func (f *Fault) startActivity(run func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	outcome := make(chan error, 1)
	go func() { outcome <- run(ctx) }()
	f.stopActivity = func() error {
		cancel()
		return <-outcome
	}
}

// startCycle calls stop at the start of each fault.Period and resume fault.StopDuration later.
func (i *Injector) startCycle(fault *Fault, stop, resume func(*localcluster.Node) error) {
	fault.startActivity(func(ctx context.Context) (err error) {
		for periodStart := time.Now(); ctx.Err() == nil && err == nil; periodStart = periodStart.Add(fault.Period) {
			err = localcluster.ForEachNode(fault.Nodes, stop)
			_ = wait.Sleep(ctx, fault.StopDuration)
			err = errors.Join(err, localcluster.ForEachNode(fault.Nodes, resume))
			_ = wait.Sleep(ctx, time.Until(periodStart.Add(fault.Period)))
		}
		return err
	})
}

// restartInTurn follows the runbook's rolling restart.
func (i *Injector) restartInTurn(nodes []*localcluster.Node) error {
	for _, member := range nodes {
		if err := i.restartNode(member); err != nil {
			return err
		}
	}
	return nil
}

func (i *Injector) restartNode(member *localcluster.Node) error {
	ctx, cancel := context.WithTimeout(context.Background(), restartTimeout)
	defer cancel()
	if i.WaitUntilHealthy != nil {
		if err := i.WaitUntilHealthy(ctx); err != nil {
			return err
		}
	}
	if err := errors.Join(member.Stop(), i.startIfExited(member)); err != nil {
		return err
	}
	return member.WaitUntilReady(ctx)
}
