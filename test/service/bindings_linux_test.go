package service

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestServicePausesADirectoryWithACopiedBinding(t *testing.T) {
	cluster := testcluster.Start(t, localcluster.Options{})
	l := newLaptop(t, cluster, "ana")
	namespace := cluster.CreateNamespace(l.Client, "show")
	for _, name := range []string{"ep1", "ep2"} {
		l.runCLI(0, "sync", "show:"+name, name, "--background")
	}
	l.writeFile("ep1/cut", "episode 1")
	l.runCLI(0, "sync", "show:ep1", "ep1", "--once")
	require.NoError(t, exec.Command("cp", "-a", l.getPath("ep1")+"/.", l.getPath("ep2")).Run())
	l.writeFile("ep2/cut", "episode 2")
	l.startService()
	require.Contains(t, l.waitForState("ep2", status.Paused).Reason, "was copied")

	require.NoError(t, os.RemoveAll(l.getPath("ep2/.tessera")))
	l.runCLI(0, "sync", "show:ep2", "ep2", "--background")
	l.waitForState("ep2", status.Synced)
	l.requireRemoteFile(namespace, "ep1/cut", "episode 1")
	l.requireRemoteFile(namespace, "ep2/cut", "episode 2")
}
