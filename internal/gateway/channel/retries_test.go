package channel

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

const busyNamespace, quietNamespace = api.NamespaceID(1), api.NamespaceID(2)

// overloadedGateway defers the requests of busyNamespace while isOverloaded is set, and grants only slotCount retries.
type overloadedGateway struct {
	*Server
	url                                   string
	isOverloaded, isInStorm               atomic.Bool
	slotCount, deferredCount, servedCount atomic.Int64
}

func startOverloadedGateway(t *testing.T) *overloadedGateway {
	g := new(overloadedGateway)
	g.isOverloaded.Store(true)
	g.Server, g.url = startTestServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if stream := writer.(*Stream); stream.ShouldYield() || g.isOverloaded.Load() && strings.Contains(request.URL.Path, busyNamespace.String()) {
			stream.Defer()
			g.deferredCount.Add(1)
			return
		}
		g.servedCount.Add(1)
		_, _ = io.WriteString(writer, `{"seq": 1, "files": []}`)
	}, Config{CountRetrySlots: func(time.Duration) int { return int(g.slotCount.Load()) }, IsInStorm: g.isInStorm.Load})
	return g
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

	g.isOverloaded.Store(false)
	g.slotCount.Store(1)
	require.NoError(t, commits.Wait())
	require.EqualValues(t, commitCount+1, g.servedCount.Load())
}

func TestDeferredRequestFailsAsOverloadedAtTheRetryTimeout(t *testing.T) {
	t.Parallel()
	for _, slotCount := range []int64{0, 1} {
		g := startOverloadedGateway(t)
		g.slotCount.Store(slotCount)
		_, err := g.newClient(t, 100*time.Millisecond).Apply(t.Context(), busyNamespace)
		require.Equal(t, api.CodeOverloaded, api.GetCode(err))
	}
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

func TestNewChannelYieldsToAStormForALimitedTime(t *testing.T) {
	t.Parallel()
	g := startOverloadedGateway(t)
	g.isOverloaded.Store(false)
	g.isInStorm.Store(true)
	g.slotCount.Store(1)
	device, startTime := g.newClient(t, time.Minute), time.Now()
	_, err := device.Apply(t.Context(), quietNamespace)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startTime), devicewire.MaxYield)
	require.Zero(t, g.deferredCount.Load(), "the upgrade has told the device to wait")
}
