package accesswatch

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// waitForClockTick returns once a file timestamp would be later than all earlier ones.
func waitForClockTick(t *testing.T) {
	var coarseTime unix.Timespec
	for startTime := time.Now().UnixNano(); coarseTime.Nano() <= startTime; time.Sleep(time.Millisecond) {
		require.NoError(t, unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &coarseTime))
	}
}

func TestTimestampsShowOnlyAReadThatPrecedesTheWrite(t *testing.T) {
	for operations, isReadFirst := range map[string]bool{"rw": true, "w": false, "wr": false, "r": false} {
		root, tracker := startTracker(t)
		filePath := filepath.Join(root, "f")
		var stat unix.Statx_t
		require.NoError(t, unix.Statx(unix.AT_FDCWD, filePath, 0, unix.STATX_BTIME, &stat))
		hasTimestamps := stat.Mask&unix.STATX_BTIME != 0
		for _, operation := range operations {
			if waitForClockTick(t); operation == 'w' {
				require.NoError(t, os.WriteFile(filePath, []byte("r2"), 0o644))
				continue
			}
			_, err := os.ReadFile(filePath)
			require.NoError(t, err)
			hasTimestamps = hasTimestamps && tracker.WasRead("f")
		}
		require.Equal(t, isReadFirst && hasTimestamps, tracker.WasReadBeforeWrite("f"), operations)
	}
}
