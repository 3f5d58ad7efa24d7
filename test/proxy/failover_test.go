package proxy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// upgradeDirectives pass the WebSocket upgrade, as docs/operators/proxies.md requires.
const upgradeDirectives = `proxy_http_version 1.1; proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection upgrade; client_max_body_size 40m;`

func TestSavesAndEntriesPassNginxWhileAGatewayIsPaused(t *testing.T) {
	for name, directives := range map[string]string{"with Upgrade": upgradeDirectives, "without Upgrade": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 3})
			namespace, account := cluster.CreateNamespace(cluster.Admin, "films"), cluster.CreateDevice("ana", "laptop")
			require.NoError(t, cluster.Admin.SetMember(t.Context(), namespace, "ana", api.RoleEditor))
			foreign := cluster.CreateNamespace(cluster.Admin, "foreign")
			device, seqs, refusals := cluster.Connect(account.Token, startNginx(t, cluster, directives)), make(chan api.Seq, 100), make(chan api.NamespaceID, 1)
			watcher := device.NewWatcher(client.WatchHandler{
				OnEntries: func(event api.WatchEvent) error {
					seqs <- event.Entries[len(event.Entries)-1].Seq
					return nil
				},
				OnRefusal: func(refused api.NamespaceID, _ error) { refusals <- refused },
			})
			watcher.Add(api.Cursor{Namespace: namespace})
			watcher.Add(api.Cursor{Namespace: foreign})
			go func() { _ = watcher.Run(t.Context()) }()
			require.Equal(t, foreign, <-refusals)

			for index, gateway := range cluster.ListNodes(node.RoleGateway) {
				require.NoError(t, gateway.Pause())
				startTime := time.Now()
				result, err := device.WriteFile(t.Context(), namespace, fmt.Sprint(index), 0, []byte("content"))
				require.NoError(t, err)
				saveDuration := time.Since(startTime)
				for <-seqs < result.Revision {
				}
				t.Logf("saved after %s, and delivered after %s", saveDuration, time.Since(startTime))
				require.NoError(t, gateway.Resume())
			}
			_, hasChannel := device.GetWatchedLossStatus()
			require.Equal(t, directives != "", hasChannel)
		})
	}
}
