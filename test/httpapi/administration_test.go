package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func TestAdministration(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, localcluster.Options{GatewayCount: 2, Settings: map[string]string{"gateway.max_uncommitted_bytes": "4000"}})
	administrator, ana, ben := newAdministrator(t, cluster), cluster.CreateDevice("ana", "laptop"), cluster.CreateDevice("ben", "laptop")

	t.Run("an administrator hands over a namespace without reading it", func(t *testing.T) {
		namespace := cluster.CreateNamespace(ana.Client, "campaign")
		prefix := "/v1/namespaces/" + namespace.String()
		_, err := ana.WriteFile(t.Context(), namespace, "plan", 0, []byte("secret"))
		require.NoError(t, err)
		_, err = ana.Lock(t.Context(), namespace, "plan")
		require.NoError(t, err)
		before, err := cluster.Admin.ReadAudit(t.Context(), 0, 1)
		require.NoError(t, err)

		commands := [][]string{
			{"usage", "campaign"}, {"locks", "campaign"}, {"unlock", "campaign:plan", "--force"}, {"namespace", "members", "campaign"}, {"namespace", "quota", "campaign", "1GB"},
			{"namespace", "archive", "campaign"}, {"namespace", "transfer", "campaign", "ben"}, {"unshare", "campaign", "ana"}, {"namespace", "rename", "campaign", "done"},
		}
		for _, command := range commands {
			require.NotZero(t, cluster.RunCLI(cluster.CreateDevice("eve", command[0]+command[1]).Token, command...).ExitCode, command)
			result := cluster.RunCLI(cluster.AdminToken, command...)
			require.Zero(t, result.ExitCode, result.Stderr)
		}
		for _, suffix := range []string{"", "/files/plan", "/tree", "/journal", "/history?path=plan"} {
			administrator.send("GET", prefix+suffix, nil).requireProblem(404, "namespace_not_found")
		}
		listed := administrator.send("GET", "/v1/cluster/namespaces?query=DON&member=ben", nil).requireJSON(200)["namespaces"]
		require.Len(t, listed, 1)
		require.Subset(t, listed.([]any)[0], object{"name": "done", "archived": true, "owners": []any{"ben"}, "member_count": 1.0, "stored_bytes": 6.0})
		_, err = ben.ListNamespacePage(t.Context(), client.NamespaceQuery{})
		require.Equal(t, api.CodeForbidden, api.GetCode(err))

		log, err := cluster.Admin.ReadAudit(t.Context(), before.LastSeq, 100)
		require.NoError(t, err)
		var events []string
		for _, event := range log.Events {
			if event.Target[:min(16, len(event.Target))] == namespace.String() {
				events = append(events, event.Action+" "+event.Detail)
			}
		}
		require.Equal(t, []string{
			"lock.break held by ana", `namespace.quota "campaign" limited to 1000000000 bytes`, `namespace.archive "campaign" archived`,
			"namespace.share ben as owner", "namespace.share ana as editor", "namespace.unshare ana", `namespace.rename "campaign" renamed to "done"`,
		}, events)
	})

	t.Run("a purge is refused by default, and so is bad input", func(t *testing.T) {
		id, prefix := administrator.createNamespace()
		for _, body := range []object{{}, {"name": " "}, {"name": id}, {"quota_bytes": -1}, {"quota": 1}} {
			administrator.send("PATCH", prefix, body).requireProblem(400, "invalid_request")
		}
		for _, query := range []string{"", "?before=yesterday", "?before=2999-01-01T00:00:00Z", "?before=2000-01-01T00:00:00Z&page_token=AQ"} {
			require.Contains(t, []int{400, 409}, administrator.send("GET", prefix+"/superseded"+query, nil).StatusCode, query)
		}
		administrator.send("GET", prefix+"/superseded?before=2000-01-01T00:00:00Z", nil).requireJSON(200)
		administrator.send("GET", prefix+"/usage", nil).requireJSON(200)
		administrator.send("POST", prefix+"/superseded/purge", object{"versions": []object{}, "before": "2000-01-01T00:00:00Z", "history_id": "x", "confirm": true}).requireProblem(403, "forbidden")
	})

	t.Run("only uncommitted uploads count toward their limit", func(t *testing.T) {
		_, prefix := administrator.createNamespace()
		editor := administrator.createMember(prefix, "editor")
		for index := range 10 {
			claim := editor.uploadBlock(prefix, testcluster.GenerateContent(index, 1000))
			editor.withGateway(1).commit(prefix, newPut(string(rune('a'+index)), claim)).requireStatus(200)
		}
		abandoned := editor.uploadBlock(prefix, testcluster.GenerateContent(10, 3500))
		content := testcluster.GenerateContent(11, 1000)
		editor.send("PUT", prefix+"/files/later", content, "If-None-Match", "*").requireProblem(507, "quota_exceeded")
		editor.commit(prefix, newPut("abandoned", abandoned)).requireStatus(200)
		editor.createFile(prefix, "later", content)
	})
}
