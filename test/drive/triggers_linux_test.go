package drive

import (
	"bufio"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// triggerScenarios are the ways in which the first drive lost data; see journal/mount-removal.md. D11 and D13 are in restore_linux_test.go.
var triggerScenarios = map[string]scenario{
	"D1-SecondReaderOfOpenDatabase": testSecondReaderOfOpenDatabase,
	"D2-BackupName": newStaleSaveScenario(func(ana *device) {
		ana.writeFile("document.new", anaVersion)
		ana.waitUntilSynced()
		ana.runShell("mv document document.bak; mv document.new document; rm document.bak")
	}),
	"D2-DeletionAndCreation": newStaleSaveScenario(func(ana *device) {
		ana.runShell("rm document")
		ana.waitUntilSynced()
		ana.writeFile("document", anaVersion)
	}),
	"D3-WholePackage": testStaleSaveOfPackage,
	"D4-OpenWithoutRead": newStaleSaveScenario(func(ana *device) {
		ana.runShell(": < document; : <> document")
		ana.writeFile("document", anaVersion)
	}),
	"D5-ReadByAnotherProcess": newStaleSaveScenario(func(ana *device) {
		ana.runShell("cksum document")
		ana.writeFile("document", anaVersion)
	}),
	"D6-StopWithOpenFiles":      testStopWithOpenFiles,
	"D7-IgnoredConflictName":    testIgnoredConflictName,
	"D8-DirectoryOfIgnoredFile": testDirectoryOfIgnoredFile,
	"D9-AnotherFileAtThePath":   testAnotherFileAtThePath,
	"D10-UnchangedBytesFirst": newStaleSaveScenario(func(ana *device) {
		file := ana.openFile("document", os.O_RDWR)
		_, err := file.WriteString(baseVersion[:100])
		require.NoError(ana.t, err)
		require.NoError(ana.t, file.Sync())
		_, err = file.WriteAt([]byte(anaVersion), 0)
		require.NoError(ana.t, errors.Join(err, file.Truncate(int64(len(anaVersion))), file.Close()))
	}),
	"D12-MoveIntoConflictingPackage": testMoveIntoConflictingPackage,
	"D16-DamagedState":               testDamagedState,
}

var (
	baseVersion = generateText(1, 6000)
	anaVersion  = baseVersion[:1000] + generateText(2, 700) + baseVersion[1500:]
	benVersion  = baseVersion[:4000] + generateText(3, 900) + baseVersion[4500:]
)

// requireVisibleVersions fails unless each of versions is a current file on the server, or the superseded or deleted original of a listed conflict.
func (d *device) requireVisibleVersions(versions ...string) {
	d.t.Helper()
	files := d.readRemoteFiles()
	for _, conflict := range d.listConflicts() {
		if conflict.SupersededRevision != 0 {
			var content strings.Builder
			require.NoError(d.t, d.Download(d.t.Context(), d.namespace, conflict.Original, &content))
			files[fmt.Sprint("revision ", conflict.SupersededRevision, " of ", conflict.Original.Path)] = content.String()
		} else if conflict.Original.Op == api.ChangeDelete {
			content, err := d.ReadFile(d.t.Context(), d.namespace, conflict.Original.Path, conflict.Original.Revision-1)
			require.NoError(d.t, err)
			files["deleted "+conflict.Original.Path] = string(content)
		}
	}
	for index, version := range versions {
		require.True(d.t, slices.Contains(slices.Collect(maps.Values(files)), version), "version %d is not among %q", index, slices.Sorted(maps.Keys(files)))
	}
}

// newStaleSaveScenario calls save after ana has read a document and ben's next revision has reached her drive, for a stub and for a complete file.
func newStaleSaveScenario(save func(ana *device)) scenario {
	return func(t *testing.T, ana, ben *device) {
		ana.startDrive()
		for _, isPinned := range []bool{false, true} {
			name := fmt.Sprint("pinned-", isPinned)
			ben.namespace = ben.cluster.CreateNamespace(ben.Client, name, ana.user)
			ana.namespace, ana.root = ben.namespace, filepath.Join(ana.mountpoint, name)
			ben.saveRemoteFile("document", baseVersion)
			testcluster.WaitUntil(t, "the namespace appears", func() bool { _, err := os.Stat(ana.root); return err == nil })
			if require.True(t, baseVersion == ana.readFile("document")); isPinned {
				ana.runCLI(0, "pin", ana.root)
			}
			ben.saveRemoteFile("document", benVersion)
			ana.waitUntilSynced()
			save(ana)
			ana.waitUntilSynced()
			ben.requireVisibleVersions(anaVersion, benVersion)
			require.NotEmpty(t, ana.listConflicts())
		}
	}
}

func testSecondReaderOfOpenDatabase(t *testing.T, ana, ben *device) {
	requirePrograms(t, "sqlite3")
	ana.startDrive()
	ben.startDrive()
	ben.runShell(`sqlite3 shots.db 'pragma journal_mode=wal; create table shots(name)'`)
	ben.waitUntilSynced()
	ana.waitUntilSynced()
	connection := exec.Command("sqlite3", "-bail", "-cmd", ".timeout 100000", ana.getPath("shots.db"))
	input, err := connection.StdinPipe()
	require.NoError(t, err)
	output, err := connection.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, connection.Start())
	lines := bufio.NewScanner(output)
	executeStatement := func(statement string) {
		fmt.Fprintln(input, statement, "select count(*) from shots;")
		require.True(t, lines.Scan())
	}
	executeStatement("")
	ben.runShell(`sqlite3 shots.db "insert into shots values ('ben')"`)
	ben.waitUntilSynced()
	testcluster.WaitUntil(t, "the drive knows the revision", func() bool { return ana.getStatus().Cursor == ana.getSeq() })
	executeStatement("insert into shots values ('ana 1');")
	require.Contains(t, ana.runShell(`sqlite3 -cmd '.timeout 100000' shots.db 'select name from shots'`), "ana 1")
	executeStatement("insert into shots values ('ana 2');")
	require.NoError(t, errors.Join(input.Close(), connection.Wait()))
	ana.waitUntilSynced()
	ben.waitUntilSynced()
	require.Equal(t, "ana 1\nana 2\nben\n", ben.runShell(`for database in *.db; do sqlite3 "$database" 'select name from shots'; done | sort -u`))
}

func testStaleSaveOfPackage(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("film.fcpbundle/timeline", baseVersion)
	ben.saveRemoteFile("film.fcpbundle/settings", "settings")
	ana.startDrive()
	ana.runShell("cat film.fcpbundle/*")
	ben.saveRemoteFile("film.fcpbundle/timeline", benVersion)
	ana.waitUntilSynced()
	ana.writeFile("film.saving/timeline", anaVersion)
	ana.writeFile("film.saving/settings", "settings")
	ana.runShell("mv film.fcpbundle film.old; mv film.saving film.fcpbundle; rm -r film.old")
	ana.waitUntilSynced()
	ben.requireVisibleVersions(anaVersion, benVersion)
	require.NotEmpty(t, ana.listConflicts())
}

func testStopWithOpenFiles(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("truncated", baseVersion)
	ben.saveRemoteFile("mapped", baseVersion)
	ana.startDrive()
	ana.openFile("truncated", os.O_RDONLY)
	ana.writeFile("truncated", anaVersion)
	created := ana.openFile("created", os.O_WRONLY|os.O_CREATE)
	_, err := created.WriteString(anaVersion)
	require.NoError(t, err)
	mapping := mapFile(t, ana.openFile("mapped", os.O_RDWR), len(baseVersion), unix.PROT_READ|unix.PROT_WRITE)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	copy(mapping, "dirty page")
	ana.stopDrive()
	require.Empty(t, listNames(t, ana.mountpoint))

	ana.startDrive()
	ana.waitUntilSynced()
	ben.requireRemoteFiles(map[string]string{"truncated": anaVersion, "created": anaVersion, "mapped": "dirty page" + baseVersion[10:]})
}

func testIgnoredConflictName(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile(".tesseraignore", "*conflict*\n")
	ben.saveRemoteFile("document", baseVersion)
	ana.startDrive()
	ana.waitUntilSynced()
	ana.readFile("document")
	ana.disconnect()
	ana.writeFile("document", anaVersion)
	ben.saveRemoteFile("document", benVersion)
	ana.link.setConnected(true)
	ana.waitUntilSynced()
	ben.requireVisibleVersions(anaVersion, benVersion)
}

func testDirectoryOfIgnoredFile(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile(".tesseraignore", "*.scratch\n")
	ben.saveRemoteFile("scene/shot", "shot")
	ana.startDrive()
	ana.waitUntilSynced()
	ana.writeFile("scene/ideas.scratch", "the only copy")
	ana.waitUntilSynced()
	ana.stopDrive()
	ben.runCLI(0, "rm", "-r", ben.getRemotePath("scene"))
	ana.startDrive()
	testcluster.WaitUntil(t, "the deletion is applied", func() bool {
		_, err := os.Stat(ana.getPath("scene/shot"))
		report := ana.getStatus()
		return errors.Is(err, fs.ErrNotExist) && report.Cursor == ana.getSeq() && report.State != status.Pending
	})
	require.Equal(t, "the only copy", ana.runShell(`find . -name 'ideas*' -exec cat {} +`))
}

func testAnotherFileAtThePath(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("document", baseVersion)
	ana.startDrive()
	ana.readFile("document")
	ben.runCLI(0, "mv", ben.getRemotePath("document"), ben.getRemotePath("old"))
	ben.saveRemoteFile("document", benVersion)
	ana.waitUntilSynced()
	ana.writeFile("document", anaVersion)
	ana.waitUntilSynced()
	ben.requireVisibleVersions(baseVersion, anaVersion, benVersion)
	require.NotEmpty(t, ana.listConflicts())
}

func testMoveIntoConflictingPackage(t *testing.T, ana, ben *device) {
	ben.saveRemoteFile("film.fcpbundle/timeline", baseVersion)
	ben.saveRemoteFile("titles/first", "first")
	ben.saveRemoteFile("titles/second", "second")
	ana.startDrive()
	ana.runShell("cat film.fcpbundle/* titles/first")
	ana.disconnect()
	ana.runShell("printf edited > titles/first; mv titles film.fcpbundle/")
	ana.writeFile("film.fcpbundle/timeline", anaVersion)
	ben.saveRemoteFile("film.fcpbundle/timeline", benVersion)
	ana.link.setConnected(true)
	ana.waitUntilSynced()
	ben.requireVisibleVersions(anaVersion, benVersion, "edited", "second")
	require.True(t, slices.ContainsFunc(ana.listConflicts(), func(conflict api.Conflict) bool { return conflict.Copy.Kind == api.KindDirectory }))
}

// testDamagedState changes one byte in the middle of each file of the state, and of the read cache.
func testDamagedState(t *testing.T, ana, ben *device) {
	expected := map[string]string{"stub": baseVersion, "edited": baseVersion + "end", "unlisted/file": benVersion}
	ben.saveRemoteFile("stub", baseVersion)
	ben.saveRemoteFile("edited", baseVersion)
	ben.saveRemoteFile("unlisted/file", benVersion)
	ana.startDrive()
	ana.readFile("stub")
	require.NoError(t, ana.openFile("edited", os.O_RDWR).Close())
	ana.disconnect()
	ana.runShell("printf end >> edited")
	for index := range 40 {
		name := fmt.Sprint("unsent-", index)
		expected[name] = generateText(index+10, 3000)
		ana.writeFile(name, expected[name])
	}
	ana.runShell("sync edited unsent-*")
	ana.getStatus()
	ana.killDrive()
	require.NoError(t, filepath.WalkDir(ana.cacheDirectory, func(path string, entry fs.DirEntry, err error) error {
		if isUserFile := strings.HasPrefix(path, ana.getBackingPath("")) && !strings.Contains(path, "/.tessera/"); err != nil || !entry.Type().IsRegular() || isUserFile {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) == 0 || filepath.Ext(path) == ".json" {
			return err
		}
		data[len(data)/2] ^= 0x10
		return os.WriteFile(path, data, 0)
	}))
	ana.link.setConnected(true)
	ana.startDrive()
	ana.waitUntilSynced()
	ben.requireVisibleVersions(slices.Collect(maps.Values(expected))...)
	require.True(t, baseVersion == ana.readFile("stub"))
	require.True(t, benVersion == ana.readFile("unlisted/file"))
}
