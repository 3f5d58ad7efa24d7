package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// groupBenchmark has users of whom every tenth has a device.
type groupBenchmark struct {
	*testing.B
	cluster   *testcluster.Cluster
	namespace api.NamespaceID
	users     []string
	devices   []*device
}

func (b *groupBenchmark) runInParallel(count int, run func(index int) error) {
	var calls errgroup.Group
	calls.SetLimit(64)
	for index := range count {
		calls.Go(func() error { return run(index) })
	}
	require.NoError(b, calls.Wait())
}

func (b *groupBenchmark) measureTime(name string, run func() error) {
	startTime := time.Now()
	require.NoError(b, run())
	b.ReportMetric(time.Since(startTime).Seconds()*1000, name+"-ms")
}

// openStreams returns a function that waits for the end of a stream of each device.
func (b *groupBenchmark) openStreams() (waitForEnd func()) {
	var readers sync.WaitGroup
	b.runInParallel(len(b.devices), func(index int) error {
		response, err := b.devices[index].startRequest(b.Context(), "GET", "/v1/watch?cursor="+b.namespace.String()+":0", nil) //nolint:bodyclose // The reader closes it.
		if err != nil || response.StatusCode != http.StatusOK {
			return fmt.Errorf("open a stream: %v, %w", response, err)
		}
		readers.Go(func() {
			defer response.Body.Close()
			_, _ = io.Copy(io.Discard, response.Body) // Any end counts.
		})
		return nil
	})
	return readers.Wait
}

// BenchmarkGroup times each operation on a group once, and the expiry of as many memberships. Run it with -benchtime 1x.
func BenchmarkGroup(b *testing.B) {
	for _, userCount := range []int{2000, 20_000} {
		b.Run(fmt.Sprint("users=", userCount), func(b *testing.B) {
			cluster := startBenchmarkCluster(b, localcluster.Options{GatewayCount: 2})
			cluster.WaitUntilHealthy()
			benchmark := &groupBenchmark{b, cluster, cluster.CreateNamespace(cluster.Admin, "project"), make([]string, userCount), make([]*device, userCount/10)}
			administrator := newAdministrator(b, cluster).withGateway(1)
			benchmark.runInParallel(userCount, func(index int) error {
				user := fmt.Sprintf("editor-%d@agency.example", index)
				benchmark.users[index] = user
				_, err := cluster.Admin.CreateUser(b.Context(), user)
				if err == nil && index%10 == 0 {
					var created api.Device
					created, err = cluster.Admin.CreateDevice(b.Context(), user, "laptop")
					benchmark.devices[index/10] = administrator.withToken(created.Token)
				}
				return err
			})
			benchmark.measureGroup(b.Context())
			benchmark.measureExpiries(b.Context())
		})
	}
}

func (b *groupBenchmark) measureGroup(ctx context.Context) {
	sdk := b.cluster.Connect(b.cluster.AdminToken, b.cluster.Gateways[0])
	group, err := sdk.CreateGroup(ctx, "everyone")
	require.NoError(b, err)
	addAll := func() error { _, err := sdk.AddGroupUsers(ctx, group.ID, b.users...); return err }
	share := func() error {
		_, err := sdk.ShareWithGroup(ctx, b.namespace, group.ID, api.SetMemberRequest{})
		return err
	}
	b.measureTime("add-all", addAll)
	b.measureTime("share", share)
	b.measureTime("list-users", func() error { _, err := sdk.ListGroupUsers(ctx, group.ID); return err })
	b.measureTime("remove-one", func() error { _, err := sdk.RemoveGroupUsers(ctx, group.ID, b.users[1]); return err })
	b.measureTime("add-one", func() error { _, err := sdk.AddGroupUsers(ctx, group.ID, b.users[1]); return err })

	waitForEnd := b.openStreams()
	b.measureTime("unshare-and-end-streams", func() error { defer waitForEnd(); return sdk.RemoveGroupMember(ctx, b.namespace, group.ID) })
	require.NoError(b, share())
	waitForEnd = b.openStreams()
	b.measureTime("remove-all", func() error { _, err := sdk.RemoveGroupUsers(ctx, group.ID, b.users...); return err })
	b.measureTime("then-end-streams", func() error { waitForEnd(); return nil })

	require.NoError(b, addAll())
	waitForEnd = b.openStreams()
	member, err := sdk.ShareWithGroup(ctx, b.namespace, group.ID, api.SetMemberRequest{LifetimeSeconds: new(int64(1))})
	require.NoError(b, err)
	waitForEnd()
	b.ReportMetric(time.Since(member.ExpiresAt).Seconds()*1000, "group-expiry-to-end-of-streams-ms")
	b.measureTime("delete", func() error { return sdk.DeleteGroup(ctx, group.ID) })
}

// measureExpiries gives each user a membership of their own. All expire within one second.
func (b *groupBenchmark) measureExpiries(ctx context.Context) {
	lastExpiry := time.Now().Add(5*time.Second + time.Duration(len(b.users))*2*time.Millisecond)
	b.runInParallel(len(b.users), func(index int) error {
		_, err := b.cluster.Admin.ShareWithUser(ctx, b.namespace, b.users[index], api.SetMemberRequest{LifetimeSeconds: new(max(int64(time.Until(lastExpiry).Seconds()), -1))})
		return err
	})
	b.openStreams()()
	b.ReportMetric(time.Since(lastExpiry).Seconds()*1000, "all-expiries-to-end-of-streams-ms")
}
