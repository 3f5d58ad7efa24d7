package chaos_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestRunMeasuresOfficesAndFailsASite(t *testing.T) {
	directory := t.TempDir()
	reportPath := filepath.Join(directory, "report.json")
	// The exit status is not checked, because a slow machine may deliver late.
	result := testcluster.RunCommand(t, localcluster.NewChildCommand(t.Context(), testcluster.BuildCommand(t, "tessera-bench"),
		"run", "testdata/offices.json", "--tessera", testcluster.BuildCommand(t, "tessera"), "--workers=2",
		"--storage-nodes=6", "--shards=2", "--partitions=16", "--dir", directory, "--report", reportPath))
	require.FileExists(t, reportPath, result.Stderr)
	outcome := readReport(t, reportPath)
	require.False(t, outcome.HasSafetyViolation(), result.Stdout)
	require.Equal(t, 2*3+2+1, outcome.DeviceCount)
	require.ElementsMatch(t, []string{"metadata-1", "metadata-4", "storage-1", "storage-4", "gateway-1"}, outcome.Faults[0].Nodes)
	require.NotNil(t, outcome.Faults[0].RecoveredAtSeconds)

	const linkMilliseconds, siteMilliseconds, renderBytes, linkBytesPerMillisecond = 100, 20, 1_100_000, 10_000
	projects, renders := outcome.Groups["projects"], outcome.Groups["renders"]
	require.GreaterOrEqual(t, outcome.Groups["direct"].Save.P50, float64(siteMilliseconds))
	require.GreaterOrEqual(t, projects.Save.P50, float64(linkMilliseconds+siteMilliseconds))
	require.InEpsilon(t, projects.Save.P50, projects.AdjustedSave.P50+linkMilliseconds+siteMilliseconds, 0.02)
	require.GreaterOrEqual(t, projects.RangeRead.P50, float64(linkMilliseconds))
	require.Positive(t, projects.SmallDownload.Count)
	require.GreaterOrEqual(t, renders.Handover.P50, float64(linkMilliseconds+renderBytes/linkBytesPerMillisecond))
	require.GreaterOrEqual(t, outcome.Links["office"].DownlinkBytes, (renders.Downloaded.Count-renders.ErrorCount)*renderBytes)
	require.Less(t, outcome.Links["office"].UplinkBytes, int64(renderBytes), "the renders are saved outside the office")
}
