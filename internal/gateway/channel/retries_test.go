package channel

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
)

const busyNamespace, quietNamespace = api.NamespaceID(1), api.NamespaceID(2)

// overloadedGateway defers the requests of busyNamespace while isOverloaded is set, unless they have a grant.
type overloadedGateway struct {
	*Server
	url                        string
	isOverloaded, isInStorm    atomic.Bool
	deferredCount, servedCount atomic.Int64
	// heldCredit exhausts the credit for retries to busyNamespace.
	heldCredit []admission.Credit
}

func startOverloadedGateway(t *testing.T) *overloadedGateway {
	return startGatewayWithController(t, startController(t, func(admission.Resource) time.Duration { return time.Hour }), false)
}

func startGatewayWithController(t *testing.T, controller *admission.Controller, isHeldByReturning bool) *overloadedGateway {
	g, busyRequest := new(overloadedGateway), admission.Request{IsCommit: true, Namespace: busyNamespace, IsReturning: isHeldByReturning}
	g.isOverloaded.Store(true)
	credit, err := controller.Reserve(t.Context(), busyRequest, admission.PriorityRetry)
	require.NoError(t, err)
	g.heldCredit = credit.Repeat(100)
	g.Server, g.url = startTestServer(t, func(writer http.ResponseWriter, request *http.Request) {
		stream := writer.(*Stream)
		granted, isGranted := stream.TakeGrant()
		defer granted.Release()
		if !isGranted && (stream.ShouldYield() || g.isOverloaded.Load() && strings.Contains(request.URL.Path, busyNamespace.String())) {
			stream.Defer(busyRequest)
			g.deferredCount.Add(1)
			return
		}
		g.servedCount.Add(1)
		_, _ = io.WriteString(writer, `{"seq": 1, "files": []}`)
	}, Config{Admission: controller, IsInStorm: g.isInStorm.Load})
	return g
}

func (g *overloadedGateway) releaseCredit() {
	for _, credit := range g.heldCredit {
		credit.Release()
	}
}

func (g *overloadedGateway) newClient(t *testing.T, retryTimeout time.Duration) *client.Client {
	device, err := client.New(client.Config{Gateways: []string{g.url}, Token: "token", RetryTimeout: retryTimeout})
	require.NoError(t, err)
	t.Cleanup(device.Close)
	return device
}

func startCommits(t *testing.T, commits *errgroup.Group, device *client.Client, count int) {
	for range count {
		commits.Go(func() error {
			_, err := device.Apply(t.Context(), busyNamespace)
			return err
		})
	}
}

func (g *overloadedGateway) waitForDeferral(t *testing.T) {
	require.Eventually(t, func() bool { return g.deferredCount.Load() > 0 }, time.Minute, time.Millisecond)
}

func TestDeferredRequestsWaitOnTheDeviceUntilAGrant(t *testing.T) {
	t.Parallel()
	const commitCount = 50
	g := startOverloadedGateway(t)
	device := g.newClient(t, time.Minute)
	var commits errgroup.Group
	startCommits(t, &commits, device, commitCount)
	g.waitForDeferral(t)
	_, err := device.Apply(t.Context(), quietNamespace)
	require.NoError(t, err, "another namespace needs no grant")
	// The wait exceeds Retry-After, and the silence after which a device leaves its gateway.
	time.Sleep(3 * time.Second)
	require.LessOrEqual(t, g.deferredCount.Load(), int64(commitCount), "no request is sent twice")

	g.releaseCredit()
	require.NoError(t, commits.Wait(), "a granted retry is not deferred again")
	require.EqualValues(t, commitCount+1, g.servedCount.Load())
}

func TestDeferredRequestFailsAsOverloadedAtTheRetryTimeout(t *testing.T) {
	t.Parallel()
	_, err := startOverloadedGateway(t).newClient(t, 100*time.Millisecond).Apply(t.Context(), busyNamespace)
	require.Equal(t, api.CodeOverloaded, api.GetCode(err))
}

func TestUnusedGrantsAreReleased(t *testing.T) {
	t.Parallel()
	g := startOverloadedGateway(t)
	device := g.newClient(t, 100*time.Millisecond)
	var commits errgroup.Group
	startCommits(t, &commits, device, 2*maxGrant)
	require.Error(t, commits.Wait())
	g.releaseCredit()
	// The grant for the requests that have timed out exceeds the limit, so another device needs its release.
	_, err := g.newClient(t, time.Minute).Apply(t.Context(), busyNamespace)
	require.NoError(t, err)
}

func TestDeferredRequestIsRepeatedWhenItsChannelCloses(t *testing.T) {
	t.Parallel()
	g := startOverloadedGateway(t)
	var commits errgroup.Group
	startCommits(t, &commits, g.newClient(t, time.Minute), 1)
	g.waitForDeferral(t)
	g.isOverloaded.Store(false)
	for _, member := range g.listConnections() {
		member.socket.Abort()
	}
	require.NoError(t, commits.Wait())
}

func TestNewChannelWaitsForAGrantDuringAStorm(t *testing.T) {
	t.Parallel()
	// A new channel needs only CPU credit, of which a running controller guarantees some however much is held.
	g := startGatewayWithController(t, admission.NewController(admission.Config{}), true)
	g.isInStorm.Store(true)
	var commits errgroup.Group
	startCommits(t, &commits, g.newClient(t, time.Minute), 1)
	require.Eventually(t, func() bool { return slices.ContainsFunc(g.listConnections(), (*connection).hasRequest) }, time.Minute, time.Millisecond)
	require.Zero(t, g.servedCount.Load())
	g.releaseCredit()
	require.NoError(t, commits.Wait())
	require.Zero(t, g.deferredCount.Load(), "the upgrade has told the device to wait")
}

// It is a regression test of T190.
func TestDeviceThatStayedDoesNotWaitBehindTheBacklogOfAStorm(t *testing.T) {
	t.Parallel()
	g := startGatewayWithController(t, admission.NewController(admission.Config{}), true)
	_, err := g.newClient(t, 20*time.Second).Apply(t.Context(), busyNamespace)
	require.NoError(t, err, "its retry needs none of the credit that returning devices hold")
	require.EqualValues(t, 1, g.deferredCount.Load())
}

func TestChannelYieldsToAStormForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		opened := &connection{server: &Server{startTime: time.Now(), config: Config{IsInStorm: func() bool { return true }}}}
		time.Sleep(devicewire.MaxYield - time.Millisecond)
		require.True(t, opened.isYielding())
		time.Sleep(time.Millisecond)
		require.False(t, opened.isYielding())
		require.True(t, opened.isReturning())
		time.Sleep(maxReturningAge - devicewire.MaxYield)
		require.False(t, opened.isReturning())
	})
}
