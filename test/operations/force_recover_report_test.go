package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestForceRecoverReportsANewHistoryWithoutRecoveredGroups(t *testing.T) {
	f := startFixture(t, localcluster.Options{MetadataNodeCount: 3})
	result := f.RunCLI(f.AdminToken, "cluster", "force-recover", "--yes", "--force")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Regexp(t, "new history ID.*suspended", result.Stdout)
	require.Contains(t, result.Stderr, "revoked access may work again")

	repeated := f.RunCLI(f.AdminToken, "cluster", "force-recover", "--yes")
	require.Zero(t, repeated.ExitCode, repeated.Stderr)
	require.Contains(t, repeated.Stdout, "suspended")
	require.Contains(t, repeated.Stderr, "revoked access may work again")
}
