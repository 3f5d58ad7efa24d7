package formats

import (
	"archive/zip"
	"context"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
	"github.com/tessera-drive/tessera/internal/transport/pki"
)

var fixturePath = flag.String("write-fixture", "", "write a fixture of the current formats to this path")

const (
	shardCount = 2
	// lifetime applies to the links, sessions and invitations of a fixture.
	lifetime = 250 * 365 * 24 * time.Hour
)

// fixtureWriter fills a cluster and records its answers.
type fixtureWriter struct {
	*testcluster.Cluster
	recording
	t          *testing.T
	httpClient *http.Client
	lastSeed   int
	splits     []routing.Split
}

func TestWriteFixture(t *testing.T) {
	if *fixturePath == "" {
		t.Skip("-write-fixture is not set")
	}
	directory := t.TempDir()
	// The stored Raft configuration holds addresses, so they are below the ports that other tests allocate.
	require.NoError(t, os.WriteFile(filepath.Join(directory, "layout.json"),
		[]byte(`{"format_version": 1, "domain_count": 5, "admin_token": "token-of-the-format-fixture-only", "ports": {"next_port": 10113}}`), 0o600))
	createCredentials(t, directory)
	cluster := startCluster(t, directory, map[string]string{
		"block.size": fmt.Sprint(blockSize), "purge.enabled": "true", "metadata.hash_interval": "1s",
		// A periodic collection would remove the staged pages of a fixture that is a day old.
		"gc.interval": "0s", "gc.trash_period": "0s",
		"sharing.max_link_lifetime": lifetime.String(), "web.session_lifetime": lifetime.String(),
	})
	writer := &fixtureWriter{Cluster: cluster, t: t, httpClient: newHTTPClient(t, cluster)}
	splitNamespace := writer.finalizeUpgrade()
	writer.splitShard(splitNamespace)
	writer.writeBootstrapPlan()
	writer.writeSyncedDirectory()

	// The first workload ends up in tables and sealed segments, the second only in Raft logs and unsealed segments.
	flushed := writer.writeWorkload("flushed")
	flushed.writeFile("extra", 0, 3*block.PageLength*blockSize) // Makes this log longer than the one that overwrites it.
	runCLI(t, cluster, "gc", "run", "--grace-period", "0s")
	flushed.punchHole()
	flushed.fillTrash()
	flushed.beginOperations()
	flushed.recordAnswers()
	writer.writeCollaborationRecords(flushed.name)
	commitReservedPages := flushed.stageReservedPages()
	writer.writeLargeEntry()
	writer.advanceAge(0)
	writer.truncateLogs()
	writer.restartNodes()
	writer.advanceAge(1)
	logged := writer.writeWorkload("logged")
	writer.writeCollaborationRecords(logged.name)
	logged.beginOperations()
	logged.writeLargeBlocks()
	logged.recordAnswers()

	writer.recordNamespace(cluster.AdminToken, homeNamespace)
	writer.recordNamespace(cluster.AdminToken, splitNamespace)
	auditPage, err := cluster.Admin.ReadAudit(t.Context(), 0, 0)
	require.NoError(t, err)
	// Omitting the last event keeps has_more constant when the log grows.
	writer.recordQueries(cluster.AdminToken, http.StatusOK, "/v1/users", fmt.Sprint("/v1/audit?limit=", len(auditPage.Events)-1))
	delete(writer.Queries[len(writer.Queries)-1].Response["json"].(map[string]any), "last_seq")
	writer.ProtobufFields = listProtobufFields()
	require.NoError(t, atomicfile.WriteJSON(filepath.Join(directory, recordingName), writer.recording))
	writer.fillAuditOutbox()
	commitReservedPages()
	logged.recordLoss()
	runCLI(t, cluster, "cluster", "backup", filepath.Join(directory, backupName))
	require.NoError(t, cluster.Kill())
	writeArchive(t, directory)
	verifyFixture(t, *fixturePath, shapesByFixture[filepath.Base(*fixturePath)])
}

// createCredentials saves the credentials of an authority and of a node, both with the key of deriveKey.
func createCredentials(t *testing.T, directory string) {
	credentials, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials.Key, _ = deriveKey(t)
	template, publicKey := credentials.Certificate, credentials.Key.Public()
	template.PublicKey, template.SubjectKeyId = publicKey, nil
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, credentials.Key)
	require.NoError(t, err)
	credentials.Certificate, err = x509.ParseCertificate(encoded)
	require.NoError(t, err)
	credentials.Authority = credentials.Certificate
	require.NoError(t, credentials.Save(filepath.Join(directory, authorityName)))

	credentials.Certificate, err = credentials.SignNodeKey("storage-9", "storage", nil, publicKey)
	require.NoError(t, err)
	require.NoError(t, credentials.Save(filepath.Join(directory, nodeCredentialsName)))
}

// writeSyncedDirectory leaves a client that has seen a restore and was killed before the response to a commit.
func (w *fixtureWriter) writeSyncedDirectory() {
	t, root := w.t, filepath.Join(w.Directory, syncedName)
	runCommand(t, newProfileCommand(t, w.Directory, "login", w.Gateways[0], "--token", w.AdminToken))
	home := workload{fixtureWriter: w, owner: testcluster.Device{Client: w.Admin}, namespace: homeNamespace}
	first := home.writeFile("job/cut.mov", 0, 3*blockSize)
	home.writeFile("excluded/small", 0, 10)
	home.applyOperations(api.Operation{Op: api.OpSymlink, Path: "excluded/link", Attributes: api.Attributes{Target: "small"}})
	home.writeFile("deselected/kept on disk", 0, 10)
	runCLI(t, w.Cluster, "sync", "admin", root, "--once", "--exclude", "excluded")
	runCLI(t, w.Cluster, "sync", "admin", root, "--once", "--exclude", "excluded", "--exclude", "deselected")

	runCLI(t, w.Cluster, "cluster", "backup", filepath.Join(w.Directory, backupName))
	home.writeFile("lost", 0, 10)
	runCLI(t, w.Cluster, "sync", "admin", root, "--once")
	restoreBackup(t, w.Cluster)
	w.drainNodeAndForceRecovery()
	runCLI(t, w.Cluster, "gc", "resume")
	// The client keeps the archived versions of a path until a file is in sync there, which this directory prevents.
	home.applyOperations(api.Operation{Op: api.OpMkdir, Path: "lost"})
	require.Contains(t, w.RunCLI(w.AdminToken, "sync", "admin", root, "--once").Stderr, "conflict copies made: 1")
	require.NoError(t, os.Remove(findPaths(t, root, "lost *")[0]))
	home.writeVacatedPaths(root)
	// The client stores a remote block list only if the journal entry includes it.
	home.writeFile("job/cut.mov", first.Revision, api.MaxInlineStateBlocks*blockSize)
	runCLI(t, w.Cluster, "sync", "admin", root, "--once")

	gatewayURL, err := url.Parse(w.Gateways[0])
	require.NoError(t, err)
	ctx, killClient := context.WithCancel(t.Context())
	defer killClient()
	proxy := httputil.NewSingleHostReverseProxy(gatewayURL)
	proxy.Transport, proxy.ErrorLog = w.httpClient.Transport, log.New(t.Output(), "", 0)
	proxy.ModifyResponse = func(response *http.Response) error {
		if strings.HasSuffix(response.Request.URL.Path, "/commits") {
			killClient()
		}
		return ctx.Err()
	}
	// Without the channel, the commit is a request that the proxy can see.
	handler := http.NewServeMux()
	handler.Handle("/", proxy)
	handler.Handle("/v1/channel", http.NotFoundHandler())
	server := httptest.NewServer(handler)
	defer server.Close()
	require.NoError(t, os.WriteFile(filepath.Join(root, "job", "pending.txt"), []byte("pending"), 0o644))
	command := localcluster.NewChildCommand(ctx, w.Executable, "sync", "admin", root, "--once")
	command.Env = append(os.Environ(), "TESSERA_URL="+server.URL, "TESSERA_TOKEN="+w.AdminToken)
	require.Equal(t, -1, testcluster.RunCommand(t, command).ExitCode)
	// This is the name that package staging gives to a file that it has displaced.
	require.NoError(t, os.WriteFile(filepath.Join(root, ".tessera", "staging", "swap-1-2-notes.txt"), []byte("displaced"), 0o644))
}

// splitShard moves namespace to a new shard, and reads the new routes from a backup. It must precede the restore,
// because the creation of a group flushes the state of its voters, which leaves metadata-2 no earlier unapplied entry.
func (w *fixtureWriter) splitShard(namespace api.NamespaceID) {
	path := filepath.Join(w.t.TempDir(), backupName)
	runCLI(w.t, w.Cluster, "cluster", "split", namespace.String())
	runCLI(w.t, w.Cluster, "cluster", "backup", path)
	w.splits = shapeSet{}.addBackup(w.t, path).Splits
}

// restartNodes makes metadata-0 flush its state and metadata-1 receive snapshots under new
// replica IDs. The log of metadata-2 keeps every entry since the restore.
func (w *fixtureWriter) restartNodes() {
	restarted := append(w.ListNodes(node.RoleStorage), w.FindNode("metadata-0"))
	// After truncateLogs, this start reuses the log file of the first workload.
	require.NoError(w.t, localcluster.ForEachNode(restarted, (*localcluster.Node).Stop))
	w.StartNodes(restarted...)
	w.WaitUntilHealthy()
	require.NoError(w.t, w.FindNode("metadata-1").Wipe())
	w.StartNodes(w.FindNode("metadata-1"))
	w.WaitUntilHealthy()
}

func newExchange(token, method, target string, body any) exchange {
	request := exchange{Method: method, Target: target, Header: map[string]string{}, Body: body}
	if token != "" {
		request.Header["Authorization"] = "Bearer " + token
	}
	if method != http.MethodGet {
		request.Header[api.HeaderIdempotencyKey] = client.NewIdempotencyKey()
	}
	return request
}

// recordExchange sends request and appends it to exchanges with its response.
func (w *fixtureWriter) recordExchange(exchanges *[]exchange, expectedStatus int, request exchange) {
	request.Response, _ = request.sendRequest(w.t, w.httpClient, w.Gateways[0])
	require.Equal(w.t, expectedStatus, request.Response["status"], "%v", request)
	*exchanges = append(*exchanges, request)
}

func (w *fixtureWriter) recordQueries(token string, expectedStatus int, targets ...string) {
	for _, target := range targets {
		w.recordExchange(&w.Queries, expectedStatus, newExchange(token, http.MethodGet, target, nil))
	}
}

// recordNamespace records the tree at every seq, the history of every entry and the content of every revision.
func (w *fixtureWriter) recordNamespace(token string, namespace api.NamespaceID) {
	sdk, prefix := w.Connect(token), formatNamespacePath(namespace)
	journal, err := sdk.ReadJournal(w.t.Context(), api.Cursor{Namespace: namespace}, 0)
	require.NoError(w.t, err)
	require.False(w.t, journal.HasMore)
	firstPage, err := sdk.ListPage(w.t.Context(), namespace, client.Tree, client.Query{Limit: 2})
	require.NoError(w.t, err)
	for _, suffix := range []string{
		"", "/members", "/locks", "/conflicts", "/links", "/deleted", "/children",
		"/journal?after=0&history_id=" + journal.HistoryID, "/tree?page_token=" + firstPage.NextPageToken,
	} {
		w.recordQueries(token, http.StatusOK, prefix+suffix)
	}
	fileIDs := map[api.FileID]bool{}
	for _, entry := range journal.Entries {
		w.recordQueries(token, http.StatusOK, fmt.Sprintf("%s/tree?seq=%d", prefix, entry.Seq))
		for _, change := range entry.Changes {
			if fileIDs[change.FileID] = true; change.Kind != api.KindFile || change.Op == api.ChangeDelete {
				continue
			}
			expectedStatus := http.StatusOK
			if change.Op == api.ChangePurge {
				expectedStatus = http.StatusGone
			}
			target := url.URL{Path: prefix + "/files/" + change.Path, RawQuery: fmt.Sprint("revision=", entry.Seq)}
			w.recordExchange(&w.Revisions, expectedStatus, newExchange(token, http.MethodGet, target.String(), nil))
		}
	}
	for _, fileID := range slices.Sorted(maps.Keys(fileIDs)) {
		w.recordQueries(token, http.StatusOK, prefix+"/history?file_id="+fileID.String())
	}
}

func formatNamespacePath(namespace api.NamespaceID) string {
	return "/v1/namespaces/" + namespace.String()
}

// writeArchive stores sourceDirectory without private keys, logs and the commands of this machine.
func writeArchive(t *testing.T, sourceDirectory string) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(sourceDirectory)))
	_, pemBlock := deriveKey(t)
	replaceInCredentials(t, directory, pemBlock, privateKeyPlaceholder)
	for _, pattern := range []string{"logs", localcluster.ManifestFileName, "nodes/*.faults.json*"} {
		for _, path := range findPaths(t, directory, pattern) {
			require.NoError(t, os.RemoveAll(path))
		}
	}
	editJSON(t, filepath.Join(directory, "layout.json"), func(layout map[string]any) {
		delete(layout, "ca_file")
		for _, member := range layout["nodes"].([]any) {
			for _, key := range []string{"command", "data_directory", "log_file"} {
				delete(member.(map[string]any), key)
			}
		}
	})
	require.NoError(t, atomicfile.Write(*fixturePath, 0o644, func(file *os.File) error {
		archive := zip.NewWriter(file)
		return errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close())
	}))
}

func editJSON(t *testing.T, path string, edit func(object map[string]any)) {
	var object map[string]any
	require.NoError(t, atomicfile.ReadJSON(path, &object))
	edit(object)
	require.NoError(t, atomicfile.WriteJSON(path, object))
}
