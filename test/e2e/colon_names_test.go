package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestNamespaceNameWithAColonIsNeverTakenForAnother(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	ana, bob := f.CreateDevice("ana", "laptop"), f.CreateDevice("bob", "laptop")
	_, err := ana.WriteFile(t.Context(), f.CreateNamespace(ana.Client, "acme:2027"), "cut:1", 0, []byte("long name"))
	require.NoError(t, err)
	require.Equal(t, "long name", f.runAs(ana.Token, 0, "get", "acme:2027:cut:1", "-"))
	require.Contains(t, f.runAs(ana.Token, 0, "ls", "acme:2027"), "cut:1")

	_, err = ana.WriteFile(t.Context(), f.CreateNamespace(ana.Client, "acme"), "notes", 0, []byte("short name"))
	require.NoError(t, err)
	require.Contains(t, f.runAs(ana.Token, 1, "put", "-", "acme:2027:new"), "ambiguous")
	require.Equal(t, "short name", f.runAs(ana.Token, 0, "get", "acme:notes", "-"))
	f.CreateNamespace(bob.Client, "acme:notes", "ana")
	require.Contains(t, f.runAs(ana.Token, 1, "put", "-", "acme:notes:new"), "ambiguous")
}
