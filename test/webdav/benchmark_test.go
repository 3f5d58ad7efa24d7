package webdav

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
	}{{"small", 500, 16 << 10}, {"large", 1, 512 << 20}} {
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
