package independent

import (
	"context"
	"os/signal"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/fault"
)

const (
	// maxRevocationDelay is the bound of docs/operators/guarantees.md for a gateway that did not confirm a revocation.
	maxRevocationDelay = 5 * time.Second
	// deviceQueueLength makes a device older than the partition in which it is revoked, so that every gateway has cached its token.
	deviceQueueLength = 60
	// pauseDuration ends while assertRevoked polls for the first revocation, after maxRevocationDelay.
	pauseDuration = 12 * time.Second
)

// TestRevocationsHold runs without the workload, so that partitions of an existing cluster may remove the quorum of some groups.
// Without -cluster it starts a cluster, and pauses or partitions one of its gateways from before the first revocation until after maxRevocationDelay.
func TestRevocationsHold(t *testing.T) {
	ctx, stopSignals := signal.NotifyContext(t.Context(), syscall.SIGTERM)
	defer stopSignals()
	if *clusterPath != "" {
		ctx, cancel := context.WithTimeout(ctx, *loadDuration)
		defer cancel()
		loadCluster(t, *clusterPath).probeRevocations(ctx, t)
		return
	}
	t.Run("pause", func(t *testing.T) {
		probeRevocationsWithFaultyGateway(ctx, t, func(_ *cluster, gateway *node) {
			require.NoError(t, syscall.Kill(gateway.PID, syscall.SIGSTOP))
			time.AfterFunc(pauseDuration, func() { _ = syscall.Kill(gateway.PID, syscall.SIGCONT) })
		})
	})
	t.Run("partition", func(t *testing.T) {
		probeRevocationsWithFaultyGateway(ctx, t, func(c *cluster, gateway *node) {
			injector, isolated := &faultInjector{t: t, workload: &workload{cluster: c}}, []*node{gateway}
			injector.setConditions(isolated, fault.Conditions{BlockedAddresses: listAddresses(injector.listOthers(isolated))})
			injector.setConditions(injector.listOthers(isolated), fault.Conditions{BlockedAddresses: listAddresses(isolated)})
		})
	})
}

// probeRevocationsWithFaultyGateway starts a cluster, and passes its second gateway to injectFault before the first revocation.
func probeRevocationsWithFaultyGateway(ctx context.Context, t *testing.T, injectFault func(c *cluster, gateway *node)) {
	c := startCluster(t, *binaryPath, "--storage-nodes", "3", "--metadata-nodes", "3", "--domains", "3", "--gateways", "2")
	c.waitUntilHealthy(t)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.probeRevocationsAfterFault(ctx, t, func() {
		time.AfterFunc(max(*loadDuration, pauseDuration+time.Second), cancel)
		injectFault(c, c.Nodes[slices.IndexFunc(c.Nodes, func(candidate *node) bool { return candidate.ID == "gateway-1" })])
		time.Sleep(2 * time.Second) // The gateway's last heartbeat is answered.
	})
}

// listAcceptingGateways reads each path from each gateway concurrently, and returns the gateway of each 200 reply.
func (d *device) listAcceptingGateways(paths []string) (gateways []string) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	for _, gateway := range d.gateways {
		for _, path := range paths {
			group.Go(func() {
				if d.bindToGateway(gateway).sendOnce(newRequest("GET", path, nil), time.Second).status == 200 {
					mutex.Lock()
					defer mutex.Unlock()
					gateways = append(gateways, gateway)
				}
			})
		}
	}
	group.Wait()
	return gateways
}

// probeRevocations requires that no gateway serves a device after the acknowledgement of its revocation.
// It logs each acceptance within maxRevocationDelay, which is valid only for a gateway that was unreachable.
func (c *cluster) probeRevocations(ctx context.Context, t *testing.T) {
	c.probeRevocationsAfterFault(ctx, t, func() {})
}

// probeRevocationsAfterFault is probeRevocations with a call of injectFault before the first revocation.
func (c *cluster) probeRevocationsAfterFault(ctx context.Context, t *testing.T, injectFault func()) {
	owner := c.createUser(t)
	var paths []string
	for range *namespaceCount {
		_, prefix := owner.createNamespace(t, "revocations")
		paths = append(paths, prefix+"/journal")
	}
	paths = append(paths, "/v1/me") // A gateway can answer it without a shard.
	var devices []*device
	for range deviceQueueLength {
		devices = append(devices, c.createDevice(t, owner.user))
	}
	devices[deviceQueueLength-1].listAcceptingGateways(paths) // Makes each gateway cache every device.
	owner.gatewayIndex.Store(0)                               // The first revocation goes through gateway-0.
	injectFault()
	var observers sync.WaitGroup
	defer observers.Wait()
	var revokedCount, unavailableCount, acceptedBeforeCount, acceptedUnconfirmedCount int
	for ; ctx.Err() == nil && !t.Failed(); time.Sleep(10 * *writeInterval) {
		target := devices[revokedCount]
		acceptedBeforeCount += len(target.listAcceptingGateways(paths))
		var reply, lastUnavailable response
		var headers []string
		if revokedCount%2 == 1 {
			headers = []string{"Idempotency-Key", target.id}
		}
		waitUntil(t, "a revocation had a final result", func() bool {
			reply = owner.sendOnce(newRequest("DELETE", "/v1/users/"+owner.user+"/devices/"+target.id, nil, headers...), requestTimeout)
			if reply.status == 503 {
				unavailableCount++
				lastUnavailable = reply
				acceptedUnconfirmedCount += len(target.listAcceptingGateways(paths))
			}
			return !isRetryable(reply.status)
		})
		acknowledgementTime := time.Now()
		require.Equal(t, 204, reply.status, "%s", reply.body)
		observers.Go(func() { target.assertRevoked(t, paths, acknowledgementTime) })
		if lastUnavailable.status != 0 {
			t.Logf("%s: 204 after %.400s", acknowledgementTime.Format(time.TimeOnly), lastUnavailable.body)
		}
		revokedCount++
		owner.gatewayIndex.Add(1)
		devices = append(devices, c.createDevice(t, owner.user))
	}
	observers.Wait()
	for _, target := range devices[:revokedCount] {
		target.assertStatuses(t, 401, []request{newRequest("GET", paths[0], nil)})
		target.client.CloseIdleConnections()
	}
	require.Positive(t, acceptedBeforeCount)
	t.Logf("%d revocations, %d replies with status 503; %d reads accepted before a revocation, %d after a 503",
		revokedCount, unavailableCount, acceptedBeforeCount, acceptedUnconfirmedCount)
}

// assertRevoked polls every gateway for twice maxRevocationDelay from acknowledgementTime.
func (d *device) assertRevoked(t *testing.T, paths []string, acknowledgementTime time.Time) {
	defer d.client.CloseIdleConnections()
	for delay := time.Since(acknowledgementTime); delay < 2*maxRevocationDelay; delay = time.Since(acknowledgementTime) {
		if gateways := d.listAcceptingGateways(paths); len(gateways) > 0 {
			t.Logf("%v accepted a device %s after its revocation at %s", gateways, delay, acknowledgementTime.Format(time.TimeOnly))
			assert.LessOrEqual(t, delay, maxRevocationDelay) // delay precedes the request, so a busy machine does not increase it.
		}
		time.Sleep(10 * retryInterval)
	}
}
