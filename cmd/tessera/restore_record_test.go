package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIncompleteRestoreRefusesAnotherSeqForItsDuration(t *testing.T) {
	for _, name := range []string{"HOME", "XDG_CACHE_HOME", "LocalAppData"} {
		t.Setenv(name, t.TempDir())
	}
	target := remote{path: "job"}
	require.NoError(t, recordRestore(target, "90m", 7))
	require.NoError(t, recordRestore(target, "90m", 7))
	require.ErrorContains(t, recordRestore(target, "90m", 9), "--revision 7")
	require.NoError(t, recordRestore(remote{path: "other"}, "90m", 9))
	removeRestoreRecord(target)
	require.NoError(t, recordRestore(target, "90m", 9))
}
