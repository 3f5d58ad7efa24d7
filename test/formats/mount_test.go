package formats

import (
	"archive/zip"
	"context"
	"errors"
	"flag"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/mount"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var mountFixturePath = flag.String("write-mount-fixture", "", "the archive that TestWriteMountFixture creates")

// A mount fixture is the cache directory of a mount of the cluster in mountedFixture, with unsent changes of every kind.
const (
	mountedFixture = "testdata/version-1.zip"
	draftSize      = 100 << 10
	attributeName  = "user.label"
)

// The files that a mount fixture has beneath the directory "mounted", and those that it has deleted or renamed.
var (
	mountedFiles = map[string]string{
		"edited": "editinal", "renamed": "original", "in-flight": "sent, not acknowledged", "new/inline": "small",
		"new/draft": strings.Repeat("d", draftSize), "p.fcpbundle/x": "rewritten", "p.fcpbundle/y": "original",
	}
	originalPaths = []string{"edited", "moved", "deleted", "p.fcpbundle/x", "p.fcpbundle/y"}
)

// silentServer loses every commit while isSilent is set.
type silentServer struct {
	*client.Client
	isSilent, hasLostCommit atomic.Bool
}

func (s *silentServer) Commit(ctx context.Context, namespace api.NamespaceID, commit client.Commit) (api.CommitResult, error) {
	if s.isSilent.Load() {
		s.hasLostCommit.Store(true)
		return api.CommitResult{}, errors.New("the commit is lost")
	}
	return s.Client.Commit(ctx, namespace, commit)
}

type fixtureMount struct {
	*mount.Filesystem
	t      *testing.T
	server *silentServer
}

// openFixtureMount gives the cluster the same commits each time, and so the same file IDs and revisions.
func openFixtureMount(t *testing.T, cacheDirectory string) fixtureMount {
	cluster := startCluster(t, extractFixture(t, mountedFixture), nil)
	cluster.WaitUntilHealthy()
	for _, filePath := range originalPaths {
		_, err := cluster.Admin.WriteFile(t.Context(), homeNamespace, "mounted/"+filePath, 0, []byte("original"))
		require.NoError(t, err)
	}
	server := &silentServer{Client: cluster.Admin}
	server.isSilent.Store(true)
	filesystem, err := mount.Open(t.Context(), mount.Config{Options: mount.NewDefaultOptions(), Server: server, Disk: vfs.Default, Directory: cacheDirectory, Logger: slog.Default()})
	require.NoError(t, err)
	return fixtureMount{filesystem, t, server}
}

func (m fixtureMount) findNode(entryPath string) mount.Attributes {
	attributes := mount.Attributes{Node: mount.RootID}
	for name := range strings.SplitSeq(path.Join("admin/mounted", entryPath), "/") {
		var err error
		attributes, err = m.Lookup(attributes.Node, name)
		require.NoError(m.t, err, entryPath)
	}
	return attributes
}

func (m fixtureMount) createEntry(entryPath string, kind api.Kind, target string) {
	_, _, err := m.Create(mount.Creation{Parent: m.findNode(path.Dir(entryPath)).Node, Name: path.Base(entryPath), Kind: kind, Permissions: 0o750, Target: target})
	require.NoError(m.t, err)
}

func (m fixtureMount) writeStart(filePath, content string) {
	handle, err := m.Open(m.findNode(filePath).Node, mount.Writable, mount.Process{})
	require.NoError(m.t, err)
	defer handle.Close()
	require.NoError(m.t, handle.Write([]byte(content), 0))
}

func (m fixtureMount) readFile(filePath string) string {
	file := m.findNode(filePath)
	handle, err := m.Open(file.Node, mount.Readable, mount.Process{})
	require.NoError(m.t, err)
	defer handle.Close()
	content := make([]byte, file.Size)
	_, err = handle.Read(content, 0)
	require.NoError(m.t, err)
	return string(content)
}

func TestWriteMountFixture(t *testing.T) {
	if *mountFixturePath == "" {
		t.Skip("pass -write-mount-fixture")
	}
	directory := t.TempDir()
	m := openFixtureMount(t, directory)
	require.NoError(t, m.SetPinned("admin/mounted/p.fcpbundle", true))
	m.readFile("p.fcpbundle/y")
	m.createEntry("in-flight", api.KindFile, "")
	m.writeStart("in-flight", mountedFiles["in-flight"])
	testcluster.WaitUntil(t, "a commit is in flight", m.server.hasLostCommit.Load)
	m.createEntry("new", api.KindDirectory, "")
	m.createEntry("new/link", api.KindSymlink, "inline")
	for _, filePath := range []string{"new/inline", "new/draft", ".DS_Store"} {
		m.createEntry(filePath, api.KindFile, "")
		m.writeStart(filePath, mountedFiles[filePath])
	}
	m.writeStart("edited", "edit")
	m.writeStart("p.fcpbundle/x", "rewritten")
	root := m.findNode("").Node
	require.NoError(t, errors.Join(
		m.SetExtendedAttribute(m.findNode("new/inline").Node, attributeName, []byte("red"), false, false),
		m.Rename(mount.Move{OldParent: root, OldName: "moved", NewParent: root, NewName: "renamed"}), m.Remove(root, "deleted", false), m.Close(),
	))
	file, err := os.Create(*mountFixturePath)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close(), file.Close()))
}

func TestUnsentChangesOfReleasedMountsAreCommitted(t *testing.T) {
	paths, err := filepath.Glob("testdata/mount-*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, fixturePath := range paths {
		t.Run(filepath.Base(fixturePath), func(t *testing.T) {
			m := openFixtureMount(t, extractFixture(t, fixturePath))
			defer m.Close()
			for filePath, expected := range mountedFiles {
				require.True(t, expected == m.readFile(filePath), filePath)
			}
			label, err := m.GetExtendedAttribute(m.findNode("new/inline").Node, attributeName)
			require.NoError(t, err)
			require.Equal(t, "red", string(label))
			require.EqualValues(t, 0o750, m.findNode(".DS_Store").Permissions)

			m.server.isSilent.Store(false)
			testcluster.WaitUntil(t, "the changes are acknowledged", func() bool {
				m.Flush()
				return m.GetProgress().State == status.Synced
			})
			require.Len(t, m.GetProgress().Mount.Pins, 1)
			page, err := m.server.ListPage(t.Context(), homeNamespace, client.Tree, client.Query{Path: "mounted"})
			require.NoError(t, err)
			committed := map[string]string{}
			for _, file := range page.Files {
				if filePath := strings.TrimPrefix(file.Path, "mounted/"); file.Kind == api.KindFile {
					content, err := m.server.ReadFile(t.Context(), homeNamespace, file.Path, 0)
					require.NoError(t, err)
					committed[filePath] = string(content)
				}
			}
			require.Equal(t, mountedFiles, committed)
			link, err := m.server.Stat(t.Context(), homeNamespace, client.Query{Path: "mounted/new/link"})
			require.NoError(t, err)
			require.Equal(t, "inline", link.Target)
		})
	}
}
