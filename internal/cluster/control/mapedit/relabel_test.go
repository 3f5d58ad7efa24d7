package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/node"
)

func TestDomainOfHostWithSeveralNodesIsCorrectedOnceAllHaveStopped(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		startOnHost := func(nodeID, domain string) *process {
			runtime := h.newRuntime(node.RoleStorage, nodeID, domain)
			runtime.Host = "machine"
			return h.startProcess(runtime)
		}
		first, second := startOnHost("first", "wrong"), startOnHost("second", "wrong")
		time.Sleep(10 * time.Second)
		first.stop()
		time.Sleep(time.Second)
		startOnHost("first", "corrected")
		time.Sleep(10 * time.Second)
		require.Equal(t, "wrong", h.getMap().Nodes["first"].Domain)

		second.stop()
		time.Sleep(10 * time.Second)
		require.True(t, h.getMap().IsUp("first"))
		require.Equal(t, "corrected", h.getMap().Nodes["first"].Domain)
		require.Equal(t, "corrected", h.getMap().Nodes["second"].Domain)
	})
}

func TestDomainChangeThatLeavesTooFewDomainsIsRefused(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, h *harness) {
		h.storage[0].stop()
		time.Sleep(time.Second)
		relabeled := h.startProcess(h.newRuntime(node.RoleStorage, "storage-0", "rack-1"))
		time.Sleep(10 * time.Second)
		require.Len(t, relabeled.exit, 1)
		require.ErrorContains(t, <-relabeled.exit, "span 2 failure domains, but 3 are required")
	})
}
