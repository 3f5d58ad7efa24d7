package sync

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/importer"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func (d *device) getImportPath() string { return d.namespace.String() + ":in" }

// importRoot imports the root into the directory "in", and requires that the root is unchanged.
func (d *device) importRoot(expectedExitCode int, arguments ...string) (result importer.Result) {
	d.t.Helper()
	const describeSource = "find . -printf '%p %s %T@ %C@\\n' 2>&1 | sort"
	before := d.runShell(describeSource)
	output := testcluster.RunCommand(d.t, d.newCommand(append([]string{"import", "--json", d.root, d.getImportPath()}, arguments...)...))
	require.Equal(d.t, expectedExitCode, output.ExitCode, "%s%s", output.Stdout, output.Stderr)
	require.NoError(d.t, json.Unmarshal([]byte(output.Stdout), &result), output.Stderr)
	require.Equal(d.t, before, d.runShell(describeSource))
	return result
}

// readImportedFiles returns the text of each file beneath "in", with "(copy)" for the label of a conflict copy.
func (d *device) readImportedFiles() (files []string) {
	for file, err := range d.List(d.t.Context(), d.namespace, client.Tree, client.Query{Path: "in"}) {
		require.NoError(d.t, err)
		if file.Kind == api.KindFile {
			data, err := d.ReadFile(d.t.Context(), d.namespace, file.Path, 0)
			require.NoError(d.t, err)
			name := strings.TrimPrefix(file.Path, "in/")
			if start := strings.Index(name, " (conflict "); start >= 0 {
				name = name[:start] + "(copy" + name[start+strings.Index(name[start:], ")"):]
			}
			files = append(files, name+"="+strings.TrimSpace(string(data)))
		}
	}
	return files
}

func (d *device) countConflicts() int {
	conflicts, err := d.ListConflicts(d.t.Context(), d.namespace)
	require.NoError(d.t, err)
	return len(conflicts)
}

type writerFunc func(data []byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

var importScenarios = map[string]scenario{
	"import copies a tree and writes a manifest": func(t *testing.T, ana, ben *device) {
		ana.runShell(`mkdir -p a/b empty film.fcpbundle/media; seq 600 | split -l 1 -a 3 - a/b/; : > zero; ln -s a/b link; echo r1 > 'back\slash'; echo r1 > ./-
			echo r1 > film.fcpbundle/media/f; printf '#!/bin/sh' > run; chmod +x run; head -c 5000000 /dev/urandom > a/clip.mov; touch .DS_Store`)
		seq, manifestPath := ana.getSeq(), filepath.Join(t.TempDir(), "manifest")
		planned := ana.importRoot(0, "--dry-run")
		require.Equal(t, seq, ana.getSeq())
		require.Equal(t, planned, ana.importRoot(0, "--manifest", manifestPath))
		require.Equal(t, [2]int{607, 1}, [2]int{planned.CreatedCount, planned.IgnoredCount})
		require.Equal(t, 606, strings.Count(ana.runShell("sha256sum --check "+manifestPath), ": OK"))
		seq = ana.getSeq()
		require.Equal(t, 607, ana.importRoot(0, "--manifest", manifestPath).UnchangedCount)
		require.Equal(t, 606, strings.Count(ana.runShell("sha256sum --check "+manifestPath), ": OK"))
		require.Equal(t, seq, ana.getSeq())
		require.Contains(t, ana.runCLI(2, "import", ana.root, ana.getImportPath(), "--manifest", ana.root+"/manifest"), "does not write")
		ben.runCLI(0, "sync", "--once", ana.getImportPath(), ben.root)
		ana.runShell("rm .DS_Store")
		require.Equal(t, ana.describeTree(), ben.describeTree())
	},
	"import keeps the files of cards that reuse names": func(t *testing.T, ana, _ *device) {
		for index, card := range []string{"card1", "card2", "card3", "card2"} {
			ana.runShell("rm -rf *; mkdir DCIM; echo same > DCIM/index; echo " + card + " > DCIM/C1.MP4; echo " + card + " > bin.lck; touch -d 2020-01-01 DCIM/C1.MP4")
			ana.importRoot([]int{0, 3, 3, 0}[index])
		}
		require.ElementsMatch(t, []string{
			"DCIM/index=same", "DCIM/C1.MP4=card1", "DCIM/C1(copy).MP4=card2", "DCIM/C1(copy).MP4=card3", "bin.lck=card1", "bin(copy).lck=card2", "bin(copy).lck=card3",
		}, ana.readImportedFiles())
		require.Equal(t, 4, ana.countConflicts())
	},
	"import updates only its own revisions": func(t *testing.T, ana, ben *device) {
		ana.runShell("for name in own edited saved removed; do echo r1 > $name; done")
		ana.importRoot(0)
		for name, author := range map[string]*device{"in/edited": ben, "in/saved": ana} {
			current, err := author.Stat(t.Context(), ana.namespace, client.Query{Path: name})
			require.NoError(t, err)
			_, err = author.WriteFile(t.Context(), ana.namespace, name, current.Revision, []byte("other"))
			require.NoError(t, err)
		}
		ana.runShell("rm removed; for name in own edited saved; do echo r2 > $name; done")
		require.Equal(t, 1, ana.importRoot(3, "--update").UpdatedCount)
		require.ElementsMatch(t, []string{"own=r2", "edited=other", "edited(copy)=r2", "saved=other", "saved(copy)=r2", "removed=r1"}, ana.readImportedFiles())
	},
	"import never mixes two versions of a package or database": func(t *testing.T, ana, _ *device) {
		ana.runShell("mkdir a.key b.key; for name in a.key/f a.key/g b.key/f b.key/g db db-wal old old-wal orphan-wal; do echo r1 > $name; done")
		ana.importRoot(0)
		ana.runShell("rm b.key/g old-wal orphan-wal; for name in a.key/f a.key/h b.key/f db-wal old orphan; do echo r2 > $name; done")
		ana.importRoot(3, "--update")
		ana.runShell("echo r3 > a.key/f; echo r3 > db")
		ana.importRoot(3)
		require.ElementsMatch(t, []string{
			"a.key/f=r2", "a.key/g=r1", "a.key/h=r2", "a(copy).key/f=r3", "a(copy).key/g=r1", "a(copy).key/h=r2", "b.key/f=r1", "b.key/g=r1", "b(copy).key/f=r2",
			"db=r1", "db-wal=r2", "db(copy)=r3", "db(copy)-wal=r2", "old=r1", "old-wal=r1", "old(copy)=r2", "orphan-wal=r1", "orphan(copy)=r2",
		}, ana.readImportedFiles())
	},
	"import keeps a package apart from one with more members": func(t *testing.T, ana, _ *device) {
		ana.runShell("mkdir a.key; echo r1 > a.key/f; echo r1 > a.key/g")
		ana.importRoot(0)
		ana.runShell("rm a.key/g")
		ana.importRoot(3, "--update")
		require.Contains(t, ana.runCLI(1, "import", ana.root+"/a.key", ana.getImportPath()+"/a.key"), "must not be mixed")
		require.ElementsMatch(t, []string{"a.key/f=r1", "a.key/g=r1", "a(copy).key/f=r1"}, ana.readImportedFiles())
	},
	"import shows a large package only when it is whole": func(t *testing.T, ana, _ *device) {
		ana.dropPrivileges()
		ana.runShell("mkdir -p film.fcpbundle/media; seq 2100 | split -l 1 -a 3 - film.fcpbundle/media/; touch film.fcpbundle/z; chmod 0 film.fcpbundle/z")
		require.Equal(t, []string{"film.fcpbundle"}, listItemPaths(ana.importRoot(1).Failed))
		require.NotContains(t, ana.listRemotePaths(), "in/film.fcpbundle")
		ana.runShell("chmod 600 film.fcpbundle/z")
		require.Equal(t, 2101, ana.importRoot(0).CreatedCount)
		require.Equal(t, 2101, ana.importRoot(0).UnchangedCount)
		children, err := ana.ListPage(t.Context(), ana.namespace, client.Children, client.Query{Path: "in"})
		require.NoError(t, err)
		require.Len(t, children.Files, 1, "the staging directory of the first attempt remains")
	},
	"import fails until every entry is stored": func(t *testing.T, ana, _ *device) {
		ana.dropPrivileges()
		ana.runShell(`mkdir -p jobs/closed "jobs/$(printf 'M\374nchen')"; echo r1 > jobs/notes; echo r1 > jobs/secret; mkfifo jobs/pipe; chmod 0 jobs/closed jobs/secret`)
		manifestPath := filepath.Join(t.TempDir(), "manifest")
		for range 2 {
			require.Equal(t, 4, ana.importRoot(1, "--manifest", manifestPath).FailedCount)
			require.Equal(t, []string{"jobs/notes=r1"}, ana.readImportedFiles())
			require.NoFileExists(t, manifestPath)
		}
	},
	"import fails if its source changes behind the walk": func(t *testing.T, ana, _ *device) {
		for index, script := range []string{"mv picks/notes picks/renamed", "echo r1 > picks/clip", "echo longer > picks/notes"} {
			ana.runShell(fmt.Sprintf("rm -rf *; mkdir picks; echo notes%d > picks/notes", index))
			source, err := localfs.OpenRoot(ana.root, false)
			require.NoError(t, err)
			defer source.Close()
			// The manifest line of the only file is written after its commit.
			changeSource := writerFunc(func(line []byte) (int, error) {
				command := exec.Command("sh", "-c", script)
				command.Dir = ana.root
				return len(line), command.Run()
			})
			result, err := importer.Run(t.Context(), importer.Config{
				Client: ana.Client, Namespace: ana.namespace, RemotePath: fmt.Sprint("in", index), Source: source, Manifest: changeSource,
			})
			require.NoError(t, err)
			require.Equal(t, 1, result.CreatedCount, "script %q", script)
			require.Equal(t, []string{"."}, listItemPaths(result.Failed), "script %q", script)
		}
	},
	"read-only directory is imported by --once": func(t *testing.T, ana, _ *device) {
		ana.dropPrivileges()
		for index, version := range []string{"r1", "r2", "r2"} {
			ana.runShell("chmod u+w .; echo " + version + " > cut; chmod a-w .")
			ana.runCLI([]int{0, 3, 0}[index], "sync", "--once", ana.getImportPath(), ana.root)
		}
		require.ElementsMatch(t, []string{"cut=r1", "cut(copy)=r2"}, ana.readImportedFiles())
	},
	"--once names import if the state has become read-only": func(t *testing.T, ana, _ *device) {
		ana.dropPrivileges()
		ana.runCLI(0, "sync", "--once", ana.getImportPath(), ana.root)
		ana.runShell("echo r1 > cut; chmod -R a-w .")
		require.Contains(t, ana.runCLI(1, "sync", "--once", ana.getImportPath(), ana.root), "tessera import")
		ana.runCLI(0, "import", ana.root, ana.getImportPath())
		require.Equal(t, []string{"cut=r1"}, ana.readImportedFiles())
	},
	"concurrent imports of random trees store every file": func(t *testing.T, ana, ben *device) {
		random, expected := rand.New(rand.NewPCG(1, 2)), []string{}
		pathNames := []string{"a", "A", "b", "b-wal", "é", "e\u0301"}
		for _, current := range []*device{ana, ben} {
			for range 60 {
				filePath := current.root
				for range 1 + random.IntN(3) {
					filePath = filepath.Join(filePath, pathNames[random.IntN(len(pathNames))])
				}
				content := fmt.Sprint("file", len(expected))
				if _, err := os.Stat(filePath); err != nil && os.MkdirAll(filepath.Dir(filePath), 0o755) == nil {
					require.NoError(t, os.WriteFile(filePath, []byte(content), 0o644))
					expected = append(expected, content)
				}
			}
		}
		other := ben.newCommand("import", ben.root, ana.getImportPath())
		require.NoError(t, other.Start())
		require.Contains(t, []int{0, 1, 3}, testcluster.RunCommand(t, ana.newCommand("import", ana.root, ana.getImportPath())).ExitCode)
		_ = other.Wait() // An import that loses a race for a directory may fail, and is repeated below.
		for _, current := range []*device{ana, ben} {
			result := testcluster.RunCommand(t, current.newCommand("import", current.root, ana.getImportPath()))
			require.Contains(t, []int{0, 3}, result.ExitCode, result.Stdout+result.Stderr)
		}
		var contents []string
		for _, file := range ana.readImportedFiles() {
			contents = append(contents, file[strings.LastIndex(file, "=")+1:])
		}
		require.Subset(t, contents, expected)
		require.Subset(t, expected, contents)
		require.Zero(t, ana.importRoot(0).CreatedCount+ben.importRoot(0).CreatedCount)
	},
}
