//go:build faults

package fault

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConditionsApplyBeforeTheFirstPoll(t *testing.T) {
	if os.Getenv(FileVariable) != "" {
		require.False(t, IsReachable("peer"))
		return
	}
	path := filepath.Join(t.TempDir(), "faults.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"blocked_addresses": ["peer"]}`), 0o600))
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), FileVariable+"="+path)
	output, err := child.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
