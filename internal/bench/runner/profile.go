package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

const maxProfiledNodesPerRole = 16

func profileWorker(ctx context.Context, options WorkerOptions, start time.Time) error {
	if err := os.MkdirAll(options.ProfileDirectory, 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(options.ProfileDirectory, fmt.Sprintf("worker-%d.cpu", options.Index)))
	if err != nil {
		return err
	}
	SleepUntil(ctx, start)
	if err = pprof.StartCPUProfile(file); err == nil {
		SleepUntil(ctx, start.Add(options.Workload.Duration.Duration()))
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}

// profileNodes saves a CPU profile of duration, and then the allocation profile and metrics, of nodes of every role.
func profileNodes(ctx context.Context, nodes []*localcluster.Node, duration time.Duration, directory string) {
	var downloads sync.WaitGroup
	counts := map[node.Role]int{}
	for _, member := range nodes {
		if counts[member.Role]++; counts[member.Role] > maxProfiledNodesPerRole {
			continue
		}
		downloads.Go(func() {
			for _, endpoint := range []struct{ path, extension string }{
				{fmt.Sprint("/debug/pprof/profile?seconds=", max(1, int(duration.Seconds()))), ".cpu"},
				{"/debug/pprof/allocs", ".allocs"},
				{"/metrics", ".metrics"},
			} {
				url, path := "http://"+member.MonitoringAddress+endpoint.path, filepath.Join(directory, member.ID+endpoint.extension)
				if err := downloadFile(ctx, url, path); err != nil {
					slog.Warn("profile is unavailable", "node", member.ID, "error", err)
					return
				}
			}
		})
	}
	downloads.Wait()
}

func downloadFile(ctx context.Context, url, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", url, response.Status)
	}
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}
