package webdav

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// BenchmarkTransfers reports the seconds of rclone and of the CLI for equal amounts of new data. Run it with -benchtime 1x.
func BenchmarkTransfers(b *testing.B) {
	f := newFixture(b, testcluster.Start(b, localcluster.Options{IsPlaintext: true}))
	seed := 0
	for _, load := range []struct {
		name                string
		fileCount, fileSize int
	}{{"small", 300, 16 << 10}, {"large", 1, 512 << 20}} {
		measureProgram := func(program string, upload, download func(local, remote string)) {
			source, downloaded, remote := b.TempDir(), filepath.Join(b.TempDir(), "tree"), program+"-"+load.name
			for index := range load.fileCount {
				seed++
				writeFiles(b, source, contentByPath{fmt.Sprint(index): string(testcluster.GenerateContent(seed, load.fileSize))})
			}
			startTime := time.Now()
			upload(source, remote)
			uploadTime := time.Now()
			download(downloaded, remote)
			b.ReportMetric(uploadTime.Sub(startTime).Seconds(), program+"-"+load.name+"-up-s")
			b.ReportMetric(time.Since(uploadTime).Seconds(), program+"-"+load.name+"-down-s")
			require.NoError(b, exec.CommandContext(b.Context(), "diff", "--recursive", "--brief", source, downloaded).Run())
		}
		measureProgram("rclone",
			func(local, remote string) { f.ana.requireRclone("copy", local, "tessera:campaign/"+remote) },
			func(local, remote string) { f.ana.requireRclone("copy", "tessera:campaign/"+remote, local) })
		if load.fileCount > 1 {
			measureRequests(b, f.ana, load.fileCount, load.fileSize)
		}
		requireCLI := func(arguments ...string) {
			result := f.cluster.RunCLI(f.ana.Token, arguments...)
			require.Zero(b, result.ExitCode, result.Stderr)
		}
		measureProgram("tessera", func(local, remote string) {
			if load.fileCount == 1 {
				requireCLI("put", filepath.Join(local, "0"), "campaign:"+remote+"/0")
			} else {
				requireCLI("import", local, "campaign:"+remote)
			}
		}, func(local, remote string) { requireCLI("get", "-r", "campaign:"+remote, local) })
	}
}

// measureRequests sends one PUT and one GET for each file, four at a time as rclone does, but without its pauses.
func measureRequests(b *testing.B, sender *agent, fileCount, fileSize int) {
	for _, method := range []string{"PUT", "GET"} {
		startTime, tasks := time.Now(), new(errgroup.Group)
		tasks.SetLimit(4)
		for index := range fileCount {
			tasks.Go(func() error {
				body, expected := string(testcluster.GenerateContent(1<<20+index, fileSize)), ""
				if method == "GET" {
					body, expected = expected, body
				}
				received, err := sender.trySend(method, fmt.Sprint(index), strings.NewReader(body))
				if err == nil && received.body != expected {
					err = fmt.Errorf("%s of file %d has status %d and an unexpected body", method, index, received.StatusCode)
				}
				return err
			})
		}
		require.NoError(b, tasks.Wait())
		b.ReportMetric(time.Since(startTime).Seconds(), "http-small-"+method+"-s")
	}
}
