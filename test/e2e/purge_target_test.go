package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestPurgeErasesOnlyTheTargetThatItResolved(t *testing.T) {
	f := startFixture(t, localcluster.Options{Settings: map[string]string{"purge.enabled": "true"}})
	ana, ctx := f.CreateDevice("ana", "laptop"), t.Context()
	saveTwice := func(namespace api.NamespaceID, path string) (first api.FileResult) {
		first, err := ana.WriteFile(ctx, namespace, path, 0, []byte("first"))
		require.NoError(t, err)
		_, err = ana.WriteFile(ctx, namespace, path, first.Revision, []byte("second"))
		require.NoError(t, err)
		return first
	}
	requireReadable := func(namespace api.NamespaceID, path string, revision api.Seq) {
		_, err := ana.ReadFile(ctx, namespace, path, revision)
		require.NoError(t, err)
	}

	longName := f.CreateNamespace(ana.Client, "Acme:2026")
	render := saveTwice(longName, "render.mov")
	expectedTarget := fmt.Sprintf(`Target: namespace "Acme:2026" (ID %s), path "render.mov", file ID %s, last revision 2`, longName, render.FileID)
	require.Contains(t, f.RunCLI(f.AdminToken, "purge", "Acme:2026:render.mov", "--yes").Stderr, expectedTarget)

	shortName := f.CreateNamespace(ana.Client, "Acme", "admin")
	contract := saveTwice(shortName, "2026/contract.pdf")
	require.Contains(t, f.runAsAdmin(1, "purge", "Acme:2026", "--superseded", "--older-than", "0s", "--yes"), "ambiguous")
	f.CreateNamespace(f.CreateDevice("bob", "laptop").Client, "Acme")
	require.Contains(t, f.runAsAdmin(1, "purge", "Acme:2026/contract.pdf", "--yes"), "ambiguous")
	requireReadable(shortName, "2026/contract.pdf", contract.Revision)

	// Each call of PurgeTarget stands for a request that arrives late.
	target, err := f.Admin.ResolvePurgeTarget(ctx, shortName, "2026/contract.pdf", 0)
	require.NoError(t, err)
	later, err := ana.WriteFile(ctx, shortName, "2026/contract.pdf", target.Revision, []byte("third"))
	require.NoError(t, err)
	_, err = f.Admin.PurgeTarget(ctx, shortName, target)
	require.Equal(t, api.CodeInvalidState, api.GetCode(err), "%v", err)
	requireReadable(shortName, "2026/contract.pdf", later.Revision)

	f.runAsAdmin(0, "purge", shortName.String()+":2026/contract.pdf", "--yes")
	corrected, err := ana.WriteFile(ctx, shortName, "2026/contract.pdf", 0, []byte("corrected"))
	require.NoError(t, err)
	_, err = f.Admin.PurgeTarget(ctx, shortName, target)
	require.NoError(t, err)
	requireReadable(shortName, "2026/contract.pdf", corrected.Revision)
}
