// Package formats checks that data written by released versions still opens, and that newer data is refused.
//
// Each archive in testdata holds a killed cluster, its credentials without private keys, a metadata
// backup, a bootstrap plan, a killed sync client, a client profile, and the answers that the cluster gave.
// Never rewrite a released one; add one for each new format with
//
//	go test ./test/formats -run Write -write-fixture testdata/version-N.zip
package formats

import (
	"archive/zip"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
	"github.com/tessera-drive/tessera/internal/transport/pki"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Entries of a fixture besides those of package localcluster.
const (
	recordingName       = "recording.json"
	backupName          = "metadata.backup"
	syncedName          = "synced"
	configName          = "config"
	authorityName       = "credentials"
	nodeCredentialsName = "node-credentials"
)

// privateKeyPlaceholder replaces the PEM block of deriveKey in an archive.
const privateKeyPlaceholder = "(the key of the fixtures)\n"

var homeNamespace = api.DeriveHomeNamespaceID("admin")

// TestMain excludes the runs of other checkouts, because the ports of a fixture are fixed.
// The lock is also a port, because runs with different temporary directories would not share a lock file.
func TestMain(m *testing.M) {
	const lockAddress = "127.0.0.1:10112"
	lock, err := net.Listen("tcp", lockAddress)
	for deadline := time.Now().Add(15 * time.Minute); errors.Is(err, syscall.EADDRINUSE) && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
		lock, err = net.Listen("tcp", lockAddress)
	}
	if err != nil {
		log.Fatalf("lock the ports of the fixtures: %v", err)
	}
	defer lock.Close()
	m.Run()
}

func TestReleasedFormatsOpenWithEveryRevision(t *testing.T) {
	for name, shapes := range shapesByFixture {
		t.Run(name, func(t *testing.T) { verifyFixture(t, filepath.Join("testdata", name), shapes) })
	}
}

func verifyFixture(t *testing.T, path string, expectedShapes []string) {
	actualShapes := listShapes(t, extractFixture(t, path))
	for _, shape := range expectedShapes {
		assert.True(t, actualShapes[shape], "the fixture lacks the shape %q", shape)
	}

	directory := extractFixture(t, path)
	var recorded recording
	require.NoError(t, atomicfile.ReadJSON(filepath.Join(directory, recordingName), &recorded))
	require.NotEmpty(t, recorded.ProtobufFields)
	require.Subset(t, listProtobufFields(), recorded.ProtobufFields, "a released protobuf field keeps its number, name and type")

	cluster := startCluster(t, directory, nil)
	cluster.WaitUntilHealthy()
	replayExchanges(t, cluster, slices.Concat(recorded.Revisions, recorded.Queries))
	expireRecords(t, cluster)
	// This node has rebuilt its whole state from its log, so its answers would hide a misread table.
	rebuilt := cluster.FindNode("metadata-2")
	require.NoError(t, rebuilt.Wipe())
	cluster.StartNodes(rebuilt)
	cluster.WaitUntilHealthy()
	replayExchanges(t, cluster, slices.Concat(recorded.Revisions, recorded.Queries, recorded.Continuations))
	verifyDrainedNode(t, cluster)
	verifyShardAges(t, cluster)
	verifyAuditOutbox(t, cluster)
	verifyNodeCredentials(t, cluster)
	verifySyncedDirectory(t, cluster)
	runCLI(t, cluster, "cluster", "finalize")
	replayExchanges(t, cluster, recorded.Revisions)
	splitNamespaces(t, cluster, recorded.Revisions)
	replayExchanges(t, cluster, recorded.Revisions)
	// The collection uses the stored reference counts, and the reads after the restore check what it kept.
	runCLI(t, cluster, "gc", "run", "--grace-period", "0s")
	verifyStagedPagesAreGone(t, cluster)
	runCLI(t, cluster, "fsck")

	restoreBackup(t, cluster)
	replayExchanges(t, cluster, recorded.Revisions)
	verifyAuditOutbox(t, cluster)
	verifyUsage(t, cluster)
	verifyBootstrapPlan(t, cluster)
}

// splitNamespaces moves each namespace that exchanges name, with the records that earlier releases wrote, to a new shard.
func splitNamespaces(t *testing.T, cluster *testcluster.Cluster, exchanges []exchange) {
	isSplit := map[api.NamespaceID]bool{}
	for _, recorded := range exchanges {
		var namespace api.NamespaceID
		if _, err := fmt.Sscanf(recorded.Target, "/v1/namespaces/%x", (*uint64)(&namespace)); err == nil && !isSplit[namespace] {
			_, err := cluster.Admin.SplitShard(t.Context(), namespace)
			require.NoError(t, err)
			isSplit[namespace] = true
		}
	}
	require.Greater(t, len(isSplit), 1)
}

// deriveKey returns the key of every certificate in the fixtures, and its PEM block. It protects nothing.
func deriveKey(t *testing.T) (key *ecdsa.PrivateKey, pemBlock string) {
	scalar := sha256.Sum256([]byte("format fixture"))
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar[:])
	require.NoError(t, err)
	encoded, err := x509.MarshalECPrivateKey(key)
	require.NoError(t, err)
	return key, string(pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: encoded}))
}

// readFiles returns the content of each file beneath directory, by path.
func readFiles(t *testing.T, directory string) map[string][]byte {
	contents := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents[path], err = os.ReadFile(path)
		}
		return err
	}))
	return contents
}

func replaceInCredentials(t *testing.T, directory, oldText, newText string) {
	for path, content := range readFiles(t, directory) {
		if filepath.Base(path) == pki.SecretFileName {
			require.Contains(t, string(content), oldText)
			require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), oldText, newText, 1)), 0o600))
		}
	}
}

func extractFixture(t *testing.T, path string) (directory string) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	_, pemBlock := deriveKey(t)
	replaceInCredentials(t, directory, privateKeyPlaceholder, pemBlock)
	return directory
}

func startCluster(t *testing.T, directory string, settings map[string]string) *testcluster.Cluster {
	return testcluster.Start(t, localcluster.Options{
		Directory: directory, MetadataNodeCount: 4, VoterCount: 3, StorageNodeCount: 5, ShardCount: shardCount, PartitionCount: 16, Settings: settings,
		ClusterVersion: api.BaseClusterVersion,
	})
}

func runCommand(t *testing.T, command *exec.Cmd) {
	t.Helper()
	result := testcluster.RunCommand(t, command)
	require.Zero(t, result.ExitCode, "%q: %s%s", command.Args, result.Stdout, result.Stderr)
}

func runCLI(t *testing.T, cluster *testcluster.Cluster, arguments ...string) {
	t.Helper()
	runCommand(t, cluster.NewCommand(cluster.AdminToken, arguments...))
}

// newProfileCommand returns a CLI command that uses the client profile of the fixture in directory.
func newProfileCommand(t *testing.T, directory string, arguments ...string) *exec.Cmd {
	executable := testcluster.BuildCommand(t, "tessera")
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	t.Cleanup(cancel)
	command := localcluster.NewChildCommand(ctx, executable, arguments...)
	command.Env = append(os.Environ(), "TESSERA_URL=", "TESSERA_TOKEN=", "XDG_CONFIG_HOME="+filepath.Join(directory, configName),
		"TESSERA_CA_FILE="+filepath.Join(directory, authorityName, pki.AuthorityFileName))
	return command
}

func listSeeds(cluster *testcluster.Cluster) (seeds []string) {
	for _, member := range cluster.ListNodes(node.RoleMetadata) {
		seeds = append(seeds, member.Address)
	}
	return seeds
}

// startEmptyMetadataNodes kills every node, and then wipes and starts the metadata nodes.
func startEmptyMetadataNodes(t *testing.T, cluster *testcluster.Cluster) {
	require.NoError(t, localcluster.ForEachNode(cluster.Nodes, (*localcluster.Node).Kill))
	for _, member := range cluster.ListNodes(node.RoleMetadata) {
		require.NoError(t, errors.Join(member.Wipe(), member.Start()))
	}
}

// restoreBackup replaces the metadata of cluster by the backup in its directory.
func restoreBackup(t *testing.T, cluster *testcluster.Cluster) {
	startEmptyMetadataNodes(t, cluster)
	runCLI(t, cluster, "cluster", "restore", filepath.Join(cluster.Directory, authorityName), filepath.Join(cluster.Directory, backupName),
		"--seeds", strings.Join(listSeeds(cluster), ","))
	cluster.StartNodes(slices.Concat(cluster.ListNodes(node.RoleStorage), cluster.ListNodes(node.RoleGateway))...)
	cluster.WaitUntilHealthy()
}

// verifyNodeCredentials checks that a node accepts a certificate that the fixture's release issued.
func verifyNodeCredentials(t *testing.T, cluster *testcluster.Cluster) {
	credentials, err := pki.Load(filepath.Join(cluster.Directory, nodeCredentialsName))
	require.NoError(t, err)
	peerTLS := credentials.NewPeerTLSConfig()
	require.NoError(t, credentials.Certificate.VerifyHostname(peerTLS.ServerName))
	pool := rpc.NewPool(rpc.PoolOptions{ClusterID: credentials.ClusterID(), TLS: peerTLS})
	defer pool.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	_, err = node.Describe(ctx, pool, cluster.Nodes[0].Address)
	require.NoError(t, err)
}

// verifySyncedDirectory resumes the client that writeSyncedDirectory killed.
func verifySyncedDirectory(t *testing.T, cluster *testcluster.Cluster) {
	before, err := cluster.Admin.GetNamespace(t.Context(), homeNamespace)
	require.NoError(t, err)
	// Without the stored base revision and the pending commit, these edits would become conflict copies.
	root := filepath.Join(cluster.Directory, syncedName)
	for _, name := range []string{"cut.mov", "pending.txt"} {
		require.NoError(t, os.WriteFile(filepath.Join(root, "job", name), []byte("edited"), 0o644))
	}
	runCommand(t, newProfileCommand(t, cluster.Directory, "sync", "admin", root, "--once"))
	require.NoDirExists(t, filepath.Join(root, "excluded"))

	page, err := cluster.Admin.ReadJournal(t.Context(), api.Cursor{Namespace: homeNamespace, Seq: before.Seq}, 0)
	require.NoError(t, err)
	committedContents := map[string]string{}
	for _, entry := range page.Entries {
		for _, change := range entry.Changes {
			content, err := cluster.Admin.ReadFile(t.Context(), homeNamespace, change.Path, 0)
			require.NoError(t, err)
			committedContents[change.Path] = string(content)
		}
	}
	require.Equal(t, map[string]string{"job/cut.mov": "edited", "job/pending.txt": "edited", "notes (recovered 1).txt": "displaced"}, committedContents)
}
