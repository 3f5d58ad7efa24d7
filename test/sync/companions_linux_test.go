package sync

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/status"
)

var companionScenarios = map[string]scenario{
	"shared memory of a database without an extension is not synced": func(t *testing.T, ana, _ *device) {
		ana.runShell(`printf 'SQLite format 3\0' > History; echo log > History-wal; touch History-shm; printf '\030\342\055\0' > orphan-shm; echo r1 > test; echo r1 > test-shm`)
		ana.syncOnce(0, "--delete-delay", "0s")
		require.ElementsMatch(t, []string{"History", "History-wal", "test", "test-shm"}, ana.listRemotePaths())
	},
	"put of a database deletes the log of the replaced version": func(t *testing.T, ana, _ *device) {
		ana.runShell(`printf 'SQLite format 3\0' > catalog; echo log > catalog-wal; echo r1 > notes; echo r1 > notes-journal`)
		ana.syncOnce(0)
		putFile := func(name string) {
			file, err := ana.Stat(t.Context(), ana.namespace, client.Query{Path: name})
			require.NoError(t, err)
			ana.runCLI(0, "put", filepath.Join(ana.root, name), ana.namespace.String()+":"+name, "--base", fmt.Sprint(file.Revision))
		}
		putFile("catalog")
		require.Contains(t, ana.listRemotePaths(), "catalog-wal")
		ana.runShell("echo checkpointed >> catalog; rm catalog-wal notes-journal")
		putFile("catalog")
		putFile("notes")
		require.ElementsMatch(t, []string{"catalog", "notes", "notes-journal"}, ana.listRemotePaths())
	},
	"HTTP PUT and SDK save of a database delete the logs of the replaced version": func(t *testing.T, ana, _ *device) {
		const signature = "SQLite format 3\x00"
		findRevision := func(name string) api.Seq {
			file, _ := ana.Stat(t.Context(), ana.namespace, client.Query{Path: name})
			return file.Revision
		}
		tlsConfig, err := client.LoadTLSConfig(ana.cluster.CAFile)
		require.NoError(t, err)
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
		putOverHTTP := func(name string, body io.Reader) {
			url := fmt.Sprintf("%s/v1/namespaces/%s/files/%s", ana.cluster.Gateways[0], ana.namespace, name)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, body)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+ana.Token)
			if revision := findRevision(name); revision == 0 {
				request.Header.Set("If-None-Match", "*")
			} else {
				request.Header.Set("If-Match", fmt.Sprintf(`"%d"`, revision))
			}
			response, err := httpClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Less(t, response.StatusCode, 300)
		}
		for name, saveFile := range map[string]func(name, content string){
			"sized":    func(name, content string) { putOverHTTP(name, strings.NewReader(content)) },
			"streamed": func(name, content string) { putOverHTTP(name, io.MultiReader(strings.NewReader(content))) },
			"sdk": func(name, content string) {
				_, err := ana.WriteFile(t.Context(), ana.namespace, name, findRevision(name), []byte(content))
				require.NoError(t, err)
			},
		} {
			saveFile(name+"-wal", "log")
			saveFile(name, signature+"1")
			saveFile(name, signature+"1")
			saveFile(name, "no database")
			require.NotZero(t, findRevision(name+"-wal"), name)
			saveFile(name+"-journal", "log")
			saveFile(name, signature+"first database")
			require.NotZero(t, findRevision(name+"-wal")*findRevision(name+"-journal"), name)
			saveFile(name, signature+"2")
			require.Zero(t, findRevision(name+"-wal")+findRevision(name+"-journal"), name)
			saveFile(name+"-wal", "log")
			saveFile(name, signature+"2") // The base of this revision covers the log.
			_, err := ana.Commit(t.Context(), ana.namespace, client.Commit{Operations: []api.Operation{{Op: api.OpDelete, Path: name, BaseRevision: findRevision(name)}}})
			require.NoError(t, err)
			saveFile(name, signature+"3")
			require.Zero(t, findRevision(name+"-wal"), name)
		}
	},
	"every operation that replaces a database deletes only the logs of the replaced version": testDatabaseReplacement,
	"conflict copy of a locked file is writable": func(t *testing.T, ana, ben *device) {
		ana.runShell("echo r1 > cut")
		startBoth(ana, ben)
		ana.runCLI(0, "lock", ana.namespace.String()+":cut")
		ben.waitForReport("the lock is known", func(report status.Report) bool { return report.LockedCount == 1 })
		ben.runShell("echo ben > ../save; chmod 644 ../save; mv ../save cut")
		ben.waitForState(status.Blocked)
		ana.runShell("echo ana > cut")
		ben.waitForReport("the conflict is listed", func(report status.Report) bool { return report.ConflictCount == 1 })
		requireConvergence(ana, ben)
		require.Equal(t, "444\n644\n", ben.runShell("stat -c %a cut cut\\ *"))
	},
}
