package mapedit_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/cluster/control/controltest"
	"github.com/tessera-drive/tessera/internal/cluster/node"
)

func TestDomainOfHostWithSeveralNodesIsCorrectedOnceAllHaveStopped(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		startOnHost := func(nodeID, domain string) *controltest.Process {
			runtime := h.NewRuntime(node.RoleStorage, nodeID, domain)
			runtime.Host = "machine"
			return h.StartProcess(runtime)
		}
		first, second := startOnHost("first", "wrong"), startOnHost("second", "wrong")
		time.Sleep(10 * time.Second)
		first.Stop()
		time.Sleep(time.Second)
		startOnHost("first", "corrected")
		time.Sleep(10 * time.Second)
		require.Equal(t, "wrong", h.GetMap().Nodes["first"].Domain)

		second.Stop()
		time.Sleep(10 * time.Second)
		require.True(t, h.GetMap().IsUp("first"))
		require.Equal(t, "corrected", h.GetMap().Nodes["first"].Domain)
		require.Equal(t, "corrected", h.GetMap().Nodes["second"].Domain)
	})
}

func TestDomainChangeThatLeavesTooFewDomainsIsRefused(t *testing.T) {
	controltest.RunCluster(t, 3, 3, func(t *testing.T, h *controltest.Harness) {
		h.Storage[0].Stop()
		time.Sleep(time.Second)
		relabeled := h.StartProcess(h.NewRuntime(node.RoleStorage, "storage-0", "rack-1"))
		time.Sleep(10 * time.Second)
		require.Len(t, relabeled.Exit, 1)
		require.ErrorContains(t, <-relabeled.Exit, "span 2 failure domains, but 3 are required")
	})
}
