package chaos_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestFillAddsExactlyTheRequestedUniqueRevisions(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{Settings: map[string]string{"gc.grace_period": "0s"}})
	result := runBench(t, 0, "fill", "--cluster", filepath.Join(cluster.Directory, localcluster.ManifestFileName),
		"--revisions=1234", "--writers=3", "--files-per-commit=25")
	require.Contains(t, result.Stdout, "50 revisions read back")
	report, err := cluster.Admin.RunGC(t.Context(), api.GCRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 1234, report.ReferencedBlocks)
}
