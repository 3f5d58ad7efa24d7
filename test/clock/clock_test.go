package clock

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// tolerance is far below the injected skew, and far above any delay in the test.
const tolerance = time.Hour

type skewedCluster struct {
	*testcluster.Cluster
	t *testing.T
}

func getSkewFile(member *localcluster.Node) string { return member.DataDirectory + ".skew" }

func startCluster(t *testing.T, executable string) skewedCluster {
	cluster := skewedCluster{testcluster.Start(t, localcluster.Options{
		Executable: executable, StorageNodeCount: 3, ShardCount: 3,
		Settings: map[string]string{"gc.interval": "1s", "gc.grace_period": "0s"},
	}), t}
	for _, member := range cluster.Nodes {
		require.NoError(t, member.Stop())
		member.Environment = append(member.Environment, "TESSERA_SKEW_FILE="+getSkewFile(member))
	}
	cluster.StartNodes(cluster.Nodes...)
	cluster.WaitUntilHealthy()
	return cluster
}

func (c skewedCluster) getStatus() api.Cluster {
	status, err := c.Admin.GetCluster(c.t.Context())
	require.NoError(c.t, err)
	return status
}

// setSkew returns once the alarm of member shows whether its clock is wrong.
func (c skewedCluster) setSkew(member *localcluster.Node, dayCount int) {
	require.NoError(c.t, atomicfile.WriteJSON(getSkewFile(member), dayCount))
	testcluster.WaitUntil(c.t, "the clock alarm of "+member.ID+" reflects "+strconv.Itoa(dayCount)+" days", func() bool {
		return (dayCount != 0) == slices.ContainsFunc(c.getStatus().Alarms, func(alarm api.Alarm) bool {
			return strings.Contains(alarm.Message, member.ID+": its clock")
		})
	})
}

func (c skewedCluster) waitForGCCycle() {
	epoch := c.getStatus().GCEpoch
	testcluster.WaitUntil(c.t, "periodic GC starts an epoch", func() bool { return c.getStatus().GCEpoch > epoch })
}

// storeTimes makes one record of each kind and checks its time.
func (c skewedCluster) storeTimes(user string) {
	t, ctx := c.t, c.t.Context()
	device := c.CreateDevice(user, "laptop")
	// Six namespaces reach most shards, and so most leaders.
	for index := range 6 {
		namespace := c.CreateNamespace(device.Client, "project-"+strconv.Itoa(index))
		_, err := device.WriteFile(ctx, namespace, "cut.txt", 0, []byte(user))
		require.NoError(t, err)
		page, err := device.ReadJournal(ctx, api.Cursor{Namespace: namespace}, 10)
		require.NoError(t, err)
		assert.WithinDuration(t, time.Now(), page.Entries[0].Time, tolerance, "journal entry of %s", user)
		link, err := device.CreateShareLink(ctx, namespace, "cut.txt", 24*time.Hour)
		require.NoError(t, err)
		assert.WithinDuration(t, time.Now().Add(24*time.Hour), link.ExpiresAt, tolerance, "link of %s", user)
	}
	invitation, err := c.Admin.CreateInvitation(ctx, user, 24*time.Hour)
	require.NoError(t, err)
	assert.WithinDuration(t, time.Now().Add(24*time.Hour), invitation.ExpiresAt, tolerance, "invitation of %s", user)
}

func TestOneWrongClockChangesNothingStored(t *testing.T) {
	executable := buildSkewedExecutable(t)
	cluster := startCluster(t, executable)
	ctx := t.Context()
	namespace := cluster.CreateNamespace(cluster.Admin, "films")
	_, err := cluster.Admin.WriteFile(ctx, namespace, "first.txt", 0, []byte("first"))
	require.NoError(t, err)
	_, err = cluster.Admin.CreateShareLink(ctx, namespace, "first.txt", 24*time.Hour)
	require.NoError(t, err)

	for index, member := range cluster.Nodes {
		for step, dayCount := range []int{365, -365} {
			cluster.setSkew(member, dayCount)
			cluster.storeTimes("user-" + strconv.Itoa(index) + "-" + strconv.Itoa(step))
			cluster.waitForGCCycle()
			links, err := cluster.Admin.ListShareLinks(ctx, namespace)
			require.NoError(t, err)
			assert.Len(t, links, 1, "links while %s is off by %d days", member.ID, dayCount)
			cluster.setSkew(member, 0)
		}
		// Every node samples the corrected clock before another one becomes wrong.
		cluster.waitForGCCycle()
		cluster.waitForGCCycle()
		cluster.waitForGCCycle()
	}
	page, err := cluster.Admin.ReadAudit(ctx, 0, api.MaxListLimit)
	require.NoError(t, err)
	require.NotEmpty(t, page.Events)
	for _, event := range page.Events {
		assert.WithinDuration(t, time.Now(), event.Time, tolerance, "audit event %s", event.Action)
	}

	t.Run("a duration counts back from the cluster's time", func(t *testing.T) {
		_, err := cluster.Admin.WriteFile(ctx, namespace, "second.txt", 0, []byte("second"))
		require.NoError(t, err)
		skewFile := filepath.Join(t.TempDir(), "skew")
		require.NoError(t, os.WriteFile(skewFile, []byte("-365"), 0o600))
		command := cluster.NewCommand(cluster.AdminToken, "restore", "films:first.txt", "--time", "0s")
		command.Env = append(command.Env, "TESSERA_SKEW_FILE="+skewFile)
		result := testcluster.RunCommand(t, command)
		assert.Zero(t, result.ExitCode, result.Stderr)
	})
}
