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
	"put of a database conflicts with the log of the replaced version": func(t *testing.T, ana, _ *device) {
		ana.runShell(`printf 'SQLite format 3\0' > catalog; echo log > catalog-wal; echo r1 > notes; echo r1 > notes-journal`)
		ana.syncOnce(0)
		putFile := func(name string, expectedStatus int) {
			file, err := ana.Stat(t.Context(), ana.namespace, client.Query{Path: name})
			require.NoError(t, err)
			ana.runCLI(expectedStatus, "put", filepath.Join(ana.root, name), ana.namespace.String()+":"+name, "--base", fmt.Sprint(file.Revision))
		}
		putFile("catalog", 0)
		require.Contains(t, ana.listRemotePaths(), "catalog-wal")
		ana.runShell("echo checkpointed >> catalog; rm catalog-wal notes-journal")
		putFile("catalog", 3)
		ana.runCLI(0, "rm", ana.namespace.String()+":catalog-wal")
		putFile("catalog", 0)
		putFile("notes", 0)
		require.ElementsMatch(t, []string{"catalog", "notes", "notes-journal"}, ana.listRemotePaths())
	},
	"HTTP PUT and SDK save of a database conflict with the logs of the replaced version": func(t *testing.T, ana, _ *device) {
		const signature = "SQLite format 3\x00"
		findRevision := func(name string) api.Seq {
			file, _ := ana.Stat(t.Context(), ana.namespace, client.Query{Path: name})
			return file.Revision
		}
		tlsConfig, err := client.LoadTLSConfig(ana.cluster.CAFile)
		require.NoError(t, err)
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
		putOverHTTP := func(name string, body io.Reader) (isSaved bool) {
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
			require.Contains(t, []int{200, 201, 412}, response.StatusCode)
			return response.StatusCode < 300
		}
		for name, saveFile := range map[string]func(name, content string) (isSaved bool){
			"sized":    func(name, content string) bool { return putOverHTTP(name, strings.NewReader(content)) },
			"streamed": func(name, content string) bool { return putOverHTTP(name, io.MultiReader(strings.NewReader(content))) },
			"sdk": func(name, content string) bool {
				_, err := ana.WriteFile(t.Context(), ana.namespace, name, findRevision(name), []byte(content))
				require.True(t, err == nil || api.GetCode(err) == api.CodeConflict, err)
				return err == nil
			},
		} {
			require.True(t, saveFile(name+"-wal", "log"), name)
			for _, content := range []string{signature + "1", signature + "1", "no database"} {
				require.True(t, saveFile(name, content), name)
			}
			require.True(t, saveFile(name+"-journal", "log"), name)
			for _, deletedName := range []string{name, name + "-wal", name + "-journal"} {
				require.False(t, saveFile(name, signature+"2"), deletedName)
				ana.runCLI(0, "rm", ana.namespace.String()+":"+deletedName)
			}
			require.True(t, saveFile(name, signature+"2"), name)
		}
	},
	"every operation that replaces a database conflicts only with the logs of the replaced version": testDatabaseReplacement,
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
