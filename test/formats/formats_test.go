// Package formats checks that data written by released versions still opens.
//
// Each archive in testdata holds a killed cluster, a synced directory and a
// metadata backup. Never rewrite a released one; add one for each new format with
//
//	go test ./test/formats -run Write -write-fixture testdata/version-N.zip
package formats

import (
	"archive/zip"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/atomicfile"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/pki"
	"github.com/tessera-drive/tessera/internal/testcluster"
)

var fixturePath = flag.String("write-fixture", "", "write a fixture of the current formats to this path")

// revisions are the commits of every fixture, from seq 1. The content seed is the index.
var revisions = []struct {
	path         string
	baseRevision api.Seq
	size         int
}{{"job/cut.mov", 0, 1000}, {"job/cut.mov", 1, 140000}, {"empty", 0, 0}, {"caf\u00e9.psd", 0, 129}, {"job/cut.mov", 2, 5}}

var homeNamespace = api.DeriveHomeNamespaceID("admin")

func startCluster(t *testing.T, directory string) *testcluster.Cluster {
	return testcluster.Start(t, localcluster.Options{
		Directory: directory, StorageNodeCount: 3, PartitionCount: 16, Settings: map[string]string{"block.size": "128"},
	})
}

func runCLI(t *testing.T, cluster *testcluster.Cluster, arguments ...string) {
	t.Helper()
	result := cluster.RunCLI(cluster.AdminToken, arguments...)
	require.Zero(t, result.ExitCode, "%q: %s%s", arguments, result.Stdout, result.Stderr)
}

func TestWriteFixture(t *testing.T) {
	if *fixturePath == "" {
		t.Skip("-write-fixture is not set")
	}
	directory := t.TempDir()
	// The stored Raft configuration holds addresses, so they are below the ports that other tests allocate.
	require.NoError(t, os.WriteFile(filepath.Join(directory, "layout.json"),
		[]byte(`{"format_version": 1, "domain_count": 3, "admin_token": "token-of-the-format-fixture-only", "ports": {"next_port": 10113}}`), 0o600))
	createAuthority(t, directory)
	cluster := startCluster(t, directory)
	for index, revision := range revisions {
		_, err := cluster.Admin.WriteFile(t.Context(), homeNamespace, revision.path, revision.baseRevision, testcluster.GenerateContent(index, revision.size))
		require.NoError(t, err)
		if index == 1 { // Earlier data is in sealed segments and tables, later data in open segments and the log.
			require.NoError(t, localcluster.ForEachNode(cluster.Nodes, (*localcluster.Node).Stop))
			cluster.StartNodes(cluster.Nodes...)
		}
	}
	runCLI(t, cluster, "sync", "admin", filepath.Join(directory, "synced"), "--once")
	runCLI(t, cluster, "cluster", "backup", filepath.Join(directory, "metadata.backup"))
	require.NoError(t, cluster.Kill())
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(cluster.Directory)))
	removeLocalDetails(t, directory)
	require.NoError(t, atomicfile.Write(*fixturePath, 0o644, func(file *os.File) error {
		archive := zip.NewWriter(file)
		return errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close())
	}))
}

// removeLocalDetails deletes the private key, the logs and the paths of this machine.
func removeLocalDetails(t *testing.T, directory string) {
	for _, name := range []string{"credentials", "logs", localcluster.ManifestFileName} {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
	var layout map[string]any
	layoutPath := filepath.Join(directory, "layout.json")
	require.NoError(t, atomicfile.ReadJSON(layoutPath, &layout))
	delete(layout, "ca_file")
	for _, member := range layout["nodes"].([]any) {
		for _, key := range []string{"command", "data_directory", "log_file"} {
			delete(member.(map[string]any), key)
		}
	}
	require.NoError(t, atomicfile.WriteJSON(layoutPath, layout))
}

// createAuthority saves a new authority with the cluster ID of the fixtures.
func createAuthority(t *testing.T, directory string) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	template := authority.Certificate
	template.RawSubject, template.Subject.CommonName = nil, "format-fixture"
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, authority.Key.Public(), authority.Key)
	require.NoError(t, err)
	authority.Certificate, err = x509.ParseCertificate(encoded)
	require.NoError(t, err)
	authority.Authority = authority.Certificate
	require.NoError(t, authority.Save(filepath.Join(directory, "credentials")))
}

func TestReleasedFormatsOpenWithEveryRevision(t *testing.T) {
	for _, name := range []string{"version-1.zip"} {
		t.Run(name, func(t *testing.T) {
			archive, err := zip.OpenReader(filepath.Join("testdata", name))
			require.NoError(t, err)
			defer archive.Close()
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, archive))
			createAuthority(t, directory)
			verifyFixture(t, startCluster(t, directory))
		})
	}
}

func verifyFixture(t *testing.T, cluster *testcluster.Cluster) {
	for index, revision := range revisions {
		content, err := cluster.Admin.ReadFile(t.Context(), homeNamespace, revision.path, api.Seq(index+1))
		require.NoError(t, err)
		require.Equal(t, testcluster.GenerateContent(index, revision.size), content)
	}
	cluster.WaitUntilHealthy()
	runCLI(t, cluster, "fsck")
	runCLI(t, cluster, "cluster", "verify-backup", filepath.Join(cluster.Directory, "metadata.backup"))

	// Without the stored base revision, this edit would become a conflict copy.
	require.NoError(t, os.WriteFile(filepath.Join(cluster.Directory, "synced", "job", "cut.mov"), []byte("edited"), 0o644))
	runCLI(t, cluster, "sync", "admin", filepath.Join(cluster.Directory, "synced"), "--once")
	page, err := cluster.Admin.ReadJournal(t.Context(), api.Cursor{Namespace: homeNamespace}, 0)
	require.NoError(t, err)
	require.Len(t, page.Entries, len(revisions)+1)
	content, err := cluster.Admin.ReadFile(t.Context(), homeNamespace, "job/cut.mov", 0)
	require.NoError(t, err)
	require.Equal(t, "edited", string(content))
}
