package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/testing/fakegateway"
)

// After a restore, a node can hold blocks although the table assigns it nothing.
func TestCrashOfANodeWithUnassignedBlocksDoesNotEndTheWaitForItsDrain(t *testing.T) {
	for name, afterCrash := range map[string]api.Node{
		"down":                        {State: "down", BlockCount: 7, CapacityBytes: 1 << 30},
		"down, and a new leader":      {State: "down"},
		"up, and a new leader":        {State: "up"},
		"restarted and still opening": {State: "up", IsOpening: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			statuses := make(chan api.Node, 2)
			statuses <- afterCrash
			statuses <- api.Node{State: "up", CapacityBytes: 1 << 30}
			close(statuses)
			routes := http.NewServeMux()
			routes.HandleFunc("/v1/cluster", func(response http.ResponseWriter, _ *http.Request) {
				node := <-statuses
				node.ID, node.Role, node.IsDraining = "storage-0", "storage", true
				assert.NoError(t, json.NewEncoder(response).Encode(api.Cluster{Nodes: []api.Node{node}}))
			})
			gateway := httptest.NewServer(fakegateway.Wrap(routes.ServeHTTP))
			defer gateway.Close()
			sdk, err := client.New(client.Config{Gateways: []string{gateway.URL}, Token: "token"})
			require.NoError(t, err)
			defer sdk.Close()
			_, err = waitUntilEmpty(t.Context(), sdk, "storage-0")
			require.NoError(t, err)
			require.Empty(t, statuses, "the wait ended before the node reported that it is empty")
		})
	}
}
