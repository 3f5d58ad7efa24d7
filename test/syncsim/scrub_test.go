package syncsim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScrubFindsAnEditThatLeavesTheFingerprint(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].disk.LacksChangeTimes = true
	original := strings.Repeat("audio ", 200)
	_, ben := w.startWithFiles(snapshot{"notes": "r1", "take": original})
	w.runFor(10 * time.Second)
	require.Empty(t, w.listConflicts())
	edited := original[:len(original)-3] + "tag"
	require.NoError(t, ben.disk.AlterData("take", []byte(edited)))
	w.runFor(10 * time.Second)
	require.Equal(t, snapshot{"notes": "r1", "take": original, "take (conflict ben laptop 2027-01-08)": edited}, w.requireConvergence())
}

func TestScrubIsThrottledAndSparesVolumesWithChangeTimes(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	w.devices[1].disk.LacksChangeTimes = true
	files := snapshot{}
	for index := range 200 {
		files[strings.Repeat("f", index+1)] = "r1"
	}
	ana, ben := w.startWithFiles(files)
	openCounts := map[*device]int{}
	for _, current := range w.devices {
		current.intercept = func(operation, _ string) error {
			if operation == "open" {
				openCounts[current]++
			}
			return nil
		}
	}
	w.runFor(time.Minute)
	require.Zero(t, openCounts[ana])
	require.InDelta(t, 4*len(files), openCounts[ben], float64(len(files)), "a pass takes 3 s, and the next one starts 12 s later")
}
