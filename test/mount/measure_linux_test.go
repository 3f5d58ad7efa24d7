package mount

import (
	"flag"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	measuredDrives = flag.String("measure", "", "the drives of TestPerformance, of tessera,rclone,juicefs")
	cacheParent    = flag.String("cache-parent", "", "where the mounts of TestPerformance have their caches (default: on the servers' disk)")
	runCount       = flag.Int("runs", 3, "the number of runs of each row")
	largeSize      = flag.Int("large-mib", 2048, "the size of the large file")
	entryCount     = flag.Int("entries", 100_000, "the number of entries of the large namespace")
	rowTimeLimit   = flag.Duration("row-time", 8*time.Second, "the time after which a row that measures a rate stops early")
)

const measuredRoundTrip = 40 * time.Millisecond

// dataset is the content of one server, and the rows that are measured on it. Without create, each run has a new server.
type dataset struct {
	name   string
	create func(t *testing.T, root string)
	rows   []row
}

// row is one line of the table in docs/editors/mount.md.
type row struct {
	name, unit string
	// run starts its own mount, 40 ms from the server and with an empty cache.
	run func(t *testing.T, server driveServer) (value float64, used driveMount)
}

// TestPerformance prints the table of docs/editors/mount.md. Every byte that a row reads is verified.
func TestPerformance(t *testing.T) {
	if *measuredDrives == "" {
		t.Skip("pass -measure")
	}
	for _, data := range datasets {
		for drive := range strings.SplitSeq(*measuredDrives, ",") {
			require.Contains(t, serverStarters, drive)
			t.Run(data.name+"/"+drive, func(t *testing.T) { data.measureRows(t, drive) })
		}
	}
}

func (d dataset) measureRows(t *testing.T, drive string) {
	var shared driveServer
	if d.create != nil {
		shared = serverStarters[drive](t)
		writer := shared.startMount(t, mountSettings{})
		d.create(t, writer.root)
		writer.waitUntilAcknowledged()
		writer.stop()
	}
	for _, current := range d.rows {
		var values []float64
		var peakSize int
		var cpuTime time.Duration
		for range *runCount {
			t.Run(current.name, func(t *testing.T) {
				server := shared
				if server == nil {
					server = serverStarters[drive](t)
				}
				value, used := current.run(t, server)
				size, _ := strconv.Atoi(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindStringSubmatch(readFile(t, fmt.Sprintf("/proc/%d/status", used.command.Process.Pid)))[1]) // It has only digits.
				used.stop()
				values, peakSize = append(values, value), max(peakSize, size)
				cpuTime += used.command.ProcessState.UserTime() + used.command.ProcessState.SystemTime()
			})
		}
		if slices.Sort(values); len(values) > 0 {
			fmt.Printf("RESULT %s %s: %.4g %s; %d MiB, %.1f CPU s\n", current.name, drive, values, current.unit, peakSize>>10, cpuTime.Seconds()/float64(len(values)))
		}
	}
}
