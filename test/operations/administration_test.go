package operations

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

func TestAccountCommandsEnforceRolesAndAreAudited(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.runCommand("user", "create", "ada")
	f.requireRefusal(f.AdminToken, 1, "already exists", "user", "create", "ada")
	for _, name := range []string{"", "..", "a/b", " a", "a\x1b[2J", strings.Repeat("a", api.MaxNameBytes+1)} {
		f.requireRefusal(f.AdminToken, 1, "printable UTF-8", "user", "create", name)
	}
	f.requireRefusal(f.AdminToken, 1, "does not exist", "device", "create", "laptop", "--user", "absent")
	device := runJSONCommand[api.Device](f, "device", "create", "laptop", "--user", "ada")
	require.Len(t, runJSONCommand[[]api.User](f, "user", "list"), 2)

	listing := f.RunCLI(device.Token, "device", "list", "--json").Stdout
	require.Contains(t, listing, device.ID)
	require.NotContains(t, listing, device.Token)
	for _, command := range []string{
		"user create eve", "user list", "user promote ada", "device create phone --user admin", "device list --user admin",
		"audit", "cluster status", "cluster set purge.enabled=true", "cluster force-recover --yes", "node drain storage-0",
	} {
		f.requireRefusal(device.Token, 1, "not an administrator", strings.Fields(command)...)
	}

	f.runCommand("user", "disable", "ada")
	f.requireRefusal(device.Token, 1, "disabled", "device", "list")
	f.runCommand("user", "enable", "ada")
	require.Zero(t, f.RunCLI(device.Token, "device", "revoke", device.ID).ExitCode)
	f.requireRefusal(device.Token, 1, "revoked", "device", "list")
	f.requireRefusal(f.AdminToken, 1, "only administrator", "user", "disable", "admin")

	var actions []string
	for _, event := range runJSONCommand[[]api.AuditEvent](f, "audit") {
		if strings.HasPrefix(event.Target, "ada") {
			actions = append(actions, event.User+" "+event.Action)
		}
	}
	require.Equal(t, []string{"admin user.create", "admin device.create", "admin user.update", "admin user.update", "ada device.revoke"}, actions)
	page := runJSONCommand[[]api.AuditEvent](f, "audit", "--after", "2", "--limit", "1")
	require.Len(t, page, 1)
	require.EqualValues(t, 3, page[0].Seq)
}

func TestChangedOutDelayReplacesDeadNodeAndShowsInMetrics(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.requireRefusal(f.AdminToken, 2, "KEY=VALUE", "cluster", "set", "repair.out_delay")
	f.requireRefusal(f.AdminToken, 1, "invalid value", "cluster", "set", "repair.out_delay=soon")
	f.requireRefusal(f.AdminToken, 1, "unknown setting", "cluster", "set", "repair.delay=1s")
	f.runCommand("cluster", "set", "repair.out_delay=1s")
	require.Regexp(t, `repair.out_delay +1s +10m0s`, f.runCommand("cluster", "settings"))

	require.NoError(t, f.FindNode("storage-0").Kill())
	f.waitForCluster("the control leader exports the repaired state", func(cluster api.Cluster) bool {
		if !cluster.Healthy {
			return false
		}
		_, metrics := f.readMonitoringEndpoint(f.FindNode(cluster.Groups[0].Leader), "/metrics")
		lines := strings.Split(metrics, "\n")
		return slices.Contains(lines, `tessera_cluster_nodes{role="storage",state="out"} 1`) && slices.Contains(lines, "tessera_cluster_healthy 1")
	})
	require.Regexp(t, `storage-0 .* out `, f.runCommand("cluster", "status"))
}
