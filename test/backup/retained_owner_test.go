package backup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestLastOwnerIsRetainedByTheHistoryAndNotByOneGateway(t *testing.T) {
	t.Parallel()
	f, ctx := newFixture(t), t.Context()
	gateway, newerBackupPath := f.ListNodes(node.RoleGateway)[0], f.backupPath+".newer"
	revocationsPath := filepath.Join(gateway.DataDirectory, "revocations")
	waitForRecord := func(text string) (content []byte) {
		testcluster.WaitUntil(t, "the gateway has stored "+text, func() bool {
			content, _ = os.ReadFile(revocationsPath)
			return strings.Contains(string(content), text)
		})
		return content
	}
	waitForRepetition := func() {
		status, err := f.Admin.GetCluster(ctx)
		require.NoError(t, err)
		waitForRecord(status.HistoryID)
	}
	f.CreateDevice("bob", "laptop")
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", f.backupPath)
	require.NoError(t, f.alice.SetMember(ctx, f.namespace, "bob", api.RoleOwner))
	f.requireExitCode(0, f.AdminToken, "cluster", "backup", newerBackupPath)
	require.NoError(t, f.alice.RemoveMember(ctx, f.namespace, "alice"))
	beforeRestore := waitForRecord("membership")

	f.emptyMetadataNodes()
	f.restoreCluster()
	waitForRepetition()
	require.NoError(t, f.alice.SetMember(ctx, f.namespace, "bob", api.RoleOwner))
	// With its earlier file, the gateway acts as another one that starts late.
	require.NoError(t, gateway.Kill())
	require.NoError(t, os.WriteFile(revocationsPath, beforeRestore, 0o600))
	f.StartNodes(gateway)
	f.WaitUntilHealthy()
	waitForRepetition()
	_, err := f.alice.GetNamespace(ctx, f.namespace)
	require.NoError(t, err)

	f.backupPath = newerBackupPath
	f.emptyMetadataNodes()
	f.restoreCluster()
	testcluster.WaitUntil(t, "the removed owner has no access", func() bool {
		_, err := f.alice.GetNamespace(ctx, f.namespace)
		return api.GetCode(err) == api.CodeNamespaceNotFound
	})
}
