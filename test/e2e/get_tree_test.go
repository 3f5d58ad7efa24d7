package e2e

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/exporter"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

// describeLocalTree maps each path beneath directory to its type, and to the synced properties of a file or symlink.
func describeLocalTree(t *testing.T, directory string) map[string]string {
	tree := map[string]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		description := "directory"
		if info.Mode().IsRegular() {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			description = fmt.Sprint(info.Mode()&0o100, info.ModTime().UnixNano(), string(content))
		} else if !info.IsDir() {
			description, err = os.Readlink(path)
		}
		tree[strings.TrimPrefix(path, directory)] = description
		return err
	}))
	return tree
}

func (f *fixture) runRecursiveGet(expectedExitCode int, arguments ...string) (result exporter.Result) {
	f.t.Helper()
	output := f.RunCLI(f.AdminToken, append([]string{"get", "-r", "--json"}, arguments...)...)
	require.Equal(f.t, expectedExitCode, output.ExitCode, output.Stdout+output.Stderr)
	require.NoError(f.t, json.Unmarshal([]byte(output.Stdout), &result))
	return result
}

func TestRecursiveGetReproducesATreeAndResumes(t *testing.T) {
	f := startFixture(t, localcluster.Options{Settings: map[string]string{"block.size": "4096", "block.chunker": "fixed"}})
	source, output := t.TempDir(), filepath.Join(t.TempDir(), "new", "output")
	require.Zero(t, f.runRecursiveGet(0, "project", output).CreatedCount)
	require.NoError(t, os.MkdirAll(source+"/clips/empty", 0o755))
	var large strings.Builder
	for index := range 4096 {
		fmt.Fprintf(&large, "%07d\n", index)
	}
	writeLocalFile(t, source+"/clips/large", large.String())
	for index := range 150 {
		writeLocalFile(t, fmt.Sprint(source, "/clips/é ", index), strings.Repeat("x", index))
	}
	require.NoError(t, os.Chmod(writeLocalFile(t, source+"/render", "script"), 0o755))
	require.NoError(t, os.Chtimes(source+"/render", time.Time{}, time.Unix(1e9, 5)))
	require.NoError(t, os.Symlink("../absent", source+"/link"))
	f.runAsAdmin(0, "import", source, "project:job")
	seq, expected := f.getSeq(), describeLocalTree(t, source)

	require.Equal(t, 153, f.runRecursiveGet(0, "project:JOB", output).CreatedCount)
	require.Equal(t, expected, describeLocalTree(t, output))
	require.NoError(t, os.Chmod(output+"/render", 0o644))
	require.Equal(t, exporter.Result{Seq: seq, UnchangedCount: 153}, f.runRecursiveGet(0, "project:job", output))

	// The partial file has three correct blocks of eight, and a corrupt one.
	file, err := f.Admin.Stat(t.Context(), f.namespace, client.Query{Path: "job/clips/large"})
	require.NoError(t, err)
	require.NoError(t, os.Remove(output+"/clips/large"))
	require.NoError(t, os.MkdirAll(output+"/.tessera/get", 0o755))
	writeLocalFile(t, output+"/.tessera/get/"+file.FileID.String(), large.String()[:3*4096]+strings.Repeat("?", 4096))
	writeLocalFile(t, output+"/.tessera/get/999999", "of a deleted file")
	f.runAsAdmin(0, "rm", "-r", "project:job/clips")
	require.EqualValues(t, 5*4096, f.runRecursiveGet(0, "project:job", output, "--revision", fmt.Sprint(seq)).DownloadedBytes)
	require.Equal(t, expected, describeLocalTree(t, output))

	var files []api.FileInfo
	require.NoError(t, json.Unmarshal([]byte(f.runAsAdmin(0, "ls", "-R", "project:job", "--json", "--revision", fmt.Sprint(seq))), &files))
	require.Len(t, files, len(expected)-1)
	require.Regexp(t, `PATH\n.* job/\n.* job/link -> \.\./absent\n.* job/render\n$`, f.runAsAdmin(0, "ls", "-R", "project"))
	require.JSONEq(t, "[]", f.runAsAdmin(0, "ls", "-R", "project:job/clips/empty", "--json", "--revision", fmt.Sprint(seq)))
	require.Equal(t, 1, f.runRecursiveGet(0, "project:job/render", output).UnchangedCount)
	require.Contains(t, f.runAsAdmin(1, "get", "project:job", output), "pass -r")
	f.runAsAdmin(1, "ls", "-R", "project:absent")
	f.runAsAdmin(2, "get", "-r", "project:job", "-")
}

func TestRecursiveGetKeepsLocalEntriesAndFollowsNoSymlink(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	for _, path := range []string{"edited", "linked/a/b", "dangling", "directory", "new", "aux/c", ".Tessera/binding"} {
		_, err := f.Admin.WriteFile(t.Context(), f.namespace, path, 0, []byte("remote"))
		require.NoError(t, err)
	}
	output, outside := t.TempDir(), t.TempDir()
	writeLocalFile(t, output+"/edited", "edited")
	require.NoError(t, os.Symlink(outside, output+"/linked"))
	require.NoError(t, os.Symlink(outside+"/absent", output+"/dangling"))
	require.NoError(t, os.Mkdir(output+"/directory", 0o755))
	expected := describeLocalTree(t, output)

	result := f.runRecursiveGet(1, "project", output, "--windows-names")
	var failedPaths []string
	for _, item := range result.Failed {
		failedPaths = append(failedPaths, item.Path)
	}
	require.Equal(t, []string{".Tessera", "aux", "dangling", "directory", "edited", "linked"}, failedPaths)
	require.Equal(t, 10, result.FailedCount)
	require.NoError(t, os.Remove(output+"/new"))
	require.Equal(t, expected, describeLocalTree(t, output))

	require.NoError(t, os.Symlink(outside, output+"/.tessera"))
	require.Contains(t, f.runAsAdmin(1, "get", "-r", "project", output), "is not a directory")
	require.Len(t, describeLocalTree(t, outside), 1)

	require.NoError(t, os.Mkdir(outside+"/.tessera", 0o755))
	lock := flock.New(outside + "/.tessera/get.lock")
	require.NoError(t, lock.Lock())
	defer lock.Close()
	require.Contains(t, f.runAsAdmin(1, "get", "-r", "project", outside), "another process")
}

func TestRecursiveGetDoesNotMixVersionsOfADatabaseAndItsLog(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	longName := strings.Repeat("n", 255) // The names of its companions exceed NAME_MAX.
	for _, path := range []string{"edited.db", "edited.db-wal", "stale.db", "equal.db", "equal.db-wal", "map.shp", "map.shx", longName} {
		_, err := f.Admin.WriteFile(t.Context(), f.namespace, "data/"+path, 0, []byte("remote"))
		require.NoError(t, err)
	}
	output := t.TempDir()
	for name, content := range map[string]string{"edited.db": "edited", "stale.db-wal": "stale", "equal.db": "remote", "map.dbf": "local"} {
		writeLocalFile(t, filepath.Join(output, name), content)
	}

	result := f.runRecursiveGet(1, "project:data", output)
	var failedPaths []string
	for _, item := range result.Failed {
		failedPaths = append(failedPaths, item.Path)
	}
	require.Equal(t, []string{"edited.db", "edited.db-wal", "map.shp", "map.shx", "stale.db"}, failedPaths)
	require.ElementsMatch(t, []string{"", "/edited.db", "/stale.db-wal", "/equal.db", "/equal.db-wal", "/map.dbf", "/" + longName},
		slices.Collect(maps.Keys(describeLocalTree(t, output))))

	for _, name := range []string{"edited.db", "stale.db-wal", "map.dbf"} {
		require.NoError(t, os.Remove(filepath.Join(output, name)))
	}
	require.Equal(t, 5, f.runRecursiveGet(0, "project:data", output).CreatedCount)
}

func TestRecursiveGetAddsNothingToAnotherVersionOfAPackage(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	output := t.TempDir()
	for _, name := range []string{".git", "edited.logicx", "partial.logicx"} {
		for _, member := range []string{"/first", "/media/second"} {
			_, err := f.Admin.WriteFile(t.Context(), f.namespace, name+member, 0, []byte("remote"))
			require.NoError(t, err)
		}
		require.NoError(t, os.Mkdir(filepath.Join(output, name), 0o755))
	}
	for path, content := range map[string]string{
		".git/first": "remote", ".git/packed-refs": "local", "edited.logicx/first": "edited", "partial.logicx/first": "remote", "partial.logicx/.DS_Store": "local",
	} {
		writeLocalFile(t, filepath.Join(output, path), content)
	}

	result := f.runRecursiveGet(1, "project", output)
	require.Len(t, result.Failed, 2)
	require.Equal(t, []string{".git", "edited.logicx"}, []string{result.Failed[0].Path, result.Failed[1].Path})
	require.Contains(t, f.runAsAdmin(1, "get", "-r", "project:edited.logicx", output+"/edited.logicx"), `"first" belongs to another version`)
	require.NoDirExists(t, output+"/.git/media")
	require.NoDirExists(t, output+"/edited.logicx/media")
	require.FileExists(t, output+"/partial.logicx/media/second")
	require.Equal(t, 2, f.runRecursiveGet(0, "project:partial.logicx", output+"/partial.logicx").UnchangedCount)
}
