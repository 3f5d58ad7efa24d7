package runner

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// workerProcesses are the "worker" subcommands of a local run. The failure of one kills the others.
type workerProcesses struct {
	group       *errgroup.Group
	cancel      context.CancelFunc
	pids        []int
	inputs      []io.Writer
	outputs     []io.Reader
	resultPaths []string
}

// startWorkers starts this executable once for each worker. directory receives the workload and the results.
func startWorkers(ctx context.Context, options Options, manifestPath, directory string) (*workerProcesses, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	workloadPath := filepath.Join(directory, "workload.json")
	if err := report.WriteJSON(workloadPath, options.Workload); err != nil {
		return nil, err
	}
	w := &workerProcesses{}
	ctx, w.cancel = context.WithCancel(ctx)
	w.group, ctx = errgroup.WithContext(ctx)
	for index := range options.WorkerCount {
		w.resultPaths = append(w.resultPaths, filepath.Join(directory, fmt.Sprintf("result-%d.json", index)))
		err := w.startProcess(ctx, computeWorkerCPUCount(index, options.WorkerCount), executable, "worker", workloadPath,
			"--cluster="+manifestPath, "--result="+w.resultPaths[index], "--profile-directory="+options.ProfileDirectory,
			fmt.Sprint("--index=", index), fmt.Sprint("--count=", options.WorkerCount),
			fmt.Sprint("--read-back-fraction=", options.ReadBackFraction),
			fmt.Sprint("--verbose=", slog.Default().Enabled(ctx, slog.LevelDebug)))
		if err != nil {
			w.killProcesses()
			return nil, err
		}
	}
	return w, nil
}

// computeWorkerCPUCount limits GOMAXPROCS, because idle scheduler threads spin.
// Worker 0 has the most expensive namespace, which cannot be divided.
func computeWorkerCPUCount(index, workerCount int) int {
	cpuCount := max(2, runtime.NumCPU()/2/workerCount, runtime.NumCPU()/10) // With two threads, a collection delays a worker's saves.
	if index == 0 {
		return max(cpuCount, runtime.NumCPU()/4)
	}
	return cpuCount
}

func (w *workerProcesses) startProcess(ctx context.Context, cpuCount int, executable string, arguments ...string) error {
	command := localcluster.NewChildCommand(ctx, executable, arguments...)
	command.Stderr, command.Env = os.Stderr, append([]string{fmt.Sprint("GOMAXPROCS=", cpuCount)}, os.Environ()...)
	input, err := command.StdinPipe()
	if err != nil {
		return err
	}
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	w.pids, w.inputs, w.outputs = append(w.pids, command.Process.Pid), append(w.inputs, input), append(w.outputs, output)
	w.group.Go(command.Wait)
	return nil
}

func (w *workerProcesses) waitUntilReady() error {
	for _, output := range w.outputs {
		if _, err := io.ReadFull(output, make([]byte, len(readyLine))); err != nil {
			return fmt.Errorf("a worker failed during setup: %w", cmp.Or(w.group.Wait(), err))
		}
	}
	return nil
}

func (w *workerProcesses) sendStartTime(start time.Time) error {
	for _, input := range w.inputs {
		if _, err := fmt.Fprintln(input, start.UnixNano()); err != nil {
			return err
		}
	}
	return nil
}

func (w *workerProcesses) waitForResult() (*report.Result, error) {
	if err := w.group.Wait(); err != nil {
		return nil, fmt.Errorf("a worker failed: %w", err)
	}
	return report.MergeFiles(w.resultPaths)
}

func (w *workerProcesses) killProcesses() {
	w.cancel()
	_ = w.group.Wait() // A killed worker always fails.
}
