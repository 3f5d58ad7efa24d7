package drive

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var programScenarios = map[string]scenario{
	"Git":                  testGit,
	"SQLite":               testSQLite,
	"Rsync":                testRsync,
	"EditorWithSmallCache": testEditorWithSmallCache,
}

func testGit(t *testing.T, ana, ben *device) {
	requirePrograms(t, "git")
	const setup = `export GIT_AUTHOR_NAME=a GIT_AUTHOR_EMAIL=a@example.com GIT_COMMITTER_NAME=a GIT_COMMITTER_EMAIL=a@example.com; mkdir -p code; cd code; `
	ana.startDrive()
	ben.startDrive()
	ana.runShell(setup + `git init -q -b main; for name in a b c; do seq 1000 > $name; git add $name; git commit -qm $name; done; git gc -q`)
	ana.waitUntilSynced()
	ben.waitUntilSynced()
	require.Empty(t, ben.runShell(setup+`git fsck --no-progress; git status --short; git checkout -qb topic; echo more >> a; git commit -qam more; git clone -q . "$HOME/clone"`))
	ben.waitUntilSynced()
	ana.waitUntilSynced()
	require.Equal(t, "more\nc\nb\na\nmore\n", ana.runShell(setup+`git fsck --no-progress; git status --short; git log --format=%s; tail -n 1 a`))
	require.Empty(t, ana.listConflicts())
}

func testSQLite(t *testing.T, ana, ben *device) {
	requirePrograms(t, "sqlite3")
	ana.startDrive()
	ben.startDrive()
	for _, mode := range []string{"wal", "delete"} {
		ana.runShell(fmt.Sprintf(`sqlite3 %[1]s.db 'pragma journal_mode=%[1]s; create table shots(name)'`, mode))
	}
	for _, writer := range []*device{ana, ben} {
		writer.waitUntilSynced()
		writer.runShell(`for database in wal.db delete.db; do for process in 1 2 3; do
			(for row in 1 2 3 4 5; do sqlite3 -cmd '.timeout 100000' $database 'insert into shots values (randomblob(5000))'; done) &
		done; done; wait`)
		writer.waitUntilSynced()
	}
	ana.waitUntilSynced()
	require.Equal(t, "ok\n30\nok\n30\n", ana.runShell(`for database in wal.db delete.db; do sqlite3 $database 'pragma integrity_check; select count(*) from shots'; done`))
}

func testRsync(t *testing.T, ana, ben *device) {
	requirePrograms(t, "rsync")
	ana.startDrive()
	ben.startDrive()
	ana.runShell(`mkdir -p ~/card/clips ~/card/empty; cd ~/card; for index in $(seq 20); do head -c ${index}0000 /dev/urandom > clips/$index; done; ln -s clips/1 first; chmod +x clips/2`)
	ana.runShell(`rsync -a ~/card/ offload/; rm ~/card/clips/3; echo tail >> ~/card/clips/4; rsync -a --delete --inplace ~/card/ offload/`)
	ana.waitUntilSynced()
	ben.waitUntilSynced()
	require.Empty(t, ben.runShell(fmt.Sprintf(`rsync -rlcEtOJ --delete --dry-run --itemize-changes %q/card/ offload/`, ana.home)))
	require.Empty(t, ana.listConflicts())
}

// The project is five times as large as the cache. TESSERA_TEST_CACHE_MIB sets another cache size, such as 200.
func testEditorWithSmallCache(t *testing.T, ana, ben *device) {
	requirePrograms(t, "ffmpeg")
	const clipCount, frameSize, stateAllowance = 10, 640 * 360 * 2, 8 << 20
	cacheSize := 16 << 20
	if _, err := fmt.Sscan(os.Getenv("TESSERA_TEST_CACHE_MIB"), &cacheSize); err == nil {
		cacheSize <<= 20
	}
	const ffmpeg = "ffmpeg -nostdin -loglevel error -threads 1 "
	ben.root = filepath.Join(ben.home, "synced")
	require.NoError(t, os.MkdirAll(ben.getPath("footage"), 0o755))
	for index := range clipCount {
		ben.runShell(fmt.Sprintf(ffmpeg+`-f lavfi -i testsrc=size=640x360,noise=alls=20:allf=t:all_seed=%[1]d -frames:v %d -c:v rawvideo -pix_fmt uyvy422 footage/%[1]d.mov`, index, cacheSize/2/frameSize))
	}
	ben.runCLI(0, "sync", "--once", "project", ben.root)
	waitUntilCacheIsBounded := func() {
		testcluster.WaitUntil(t, "the cache is within its size", func() bool { return ana.measureCache() <= int64(cacheSize+stateAllowance) })
	}

	flags := []string{"--cache-size", fmt.Sprint(cacheSize)}
	ana.startDrive(flags...)
	const browse, play = `stat -c '%n %s %Y' footage/*`, `for clip in footage/*; do ` + ffmpeg + `-i $clip -c copy -f crc -; done`
	require.Equal(t, ben.runShell(browse), ana.runShell(browse))
	require.Equal(t, ben.runShell(play), ana.runShell(play))
	require.LessOrEqual(t, ana.measureCache(), int64(cacheSize+stateAllowance))

	const render = `mkdir -p renders; for index in 1 2 3 4; do ` + ffmpeg + `-i footage/$index.mov -vf hflip -c:v rawvideo -pix_fmt uyvy422 -movflags +faststart renders/$index.mov; done`
	ana.runShell(`printf TAG | dd of=footage/0.mov bs=1 seek=100000 conv=notrunc status=none; ` + render)
	checksums := ana.runShell("cksum footage/0.mov renders/*")
	ana.waitUntilSynced()
	waitUntilCacheIsBounded()

	ana.runCLI(0, "pin", ana.getPath("footage/5.mov"))
	ana.waitUntilSynced()
	ana.link.setConnected(false)
	ana.stopDrive()
	ana.startDrive(flags...)
	ana.runShell(ffmpeg + `-i footage/5.mov -vf vflip -c:v rawvideo -pix_fmt uyvy422 renders/5.mov`)
	checksums += ana.runShell("cksum renders/5.mov")
	_, err := os.ReadFile(ana.getPath("footage/6.mov"))
	require.ErrorIs(t, err, syscall.EIO)

	ana.link.setConnected(true)
	ana.runCLI(0, "unpin", ana.getPath("footage/5.mov"))
	ana.waitUntilSynced()
	waitUntilCacheIsBounded()
	ben.runCLI(0, "sync", "--once", "project", ben.root)
	require.Equal(t, checksums, ben.runShell("cksum footage/0.mov renders/*"))
	require.Equal(t, checksums, ana.runShell("cksum footage/0.mov renders/*"))
	require.Empty(t, ana.listConflicts())
}
