package mount

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// posixExceptions are the cases of posixtest that the mount does not pass, with the reason.
var posixExceptions = map[string]string{
	"Link":                "a namespace has no hard links",
	"LinkUnlinkRename":    "a namespace has no hard links",
	"FcntlFlockLocksFile": "it expects two POSIX locks of one process to conflict, which they do on no local filesystem",
}

func TestPrograms(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	ana, ben := newMount(t, cluster, "ana", "--cache-size", "1MiB"), newMount(t, cluster, "ben")
	cluster.CreateNamespace(ana.device.Client, "scratch")
	shared := cluster.CreateNamespace(ana.device.Client, "films", "ben")
	ana.start()
	ben.start()

	for name, run := range posixtest.All {
		t.Run("posixtest/"+name, func(t *testing.T) {
			if reason := posixExceptions[name]; reason != "" {
				t.Skip(reason)
			}
			require.NoError(t, os.Mkdir(ana.getPath("scratch/"+name), 0o755))
			run(t, ana.getPath("scratch/"+name))
		})
	}

	for seed := range uint64(3) {
		t.Run(fmt.Sprintf("random access agrees with a local file/seed %d", seed), func(t *testing.T) {
			name := fmt.Sprintf("random-%d", seed)
			expected := compareRandomAccess(t, seed, ana, ana.getPath("films/"+name))
			ana.waitUntilAcknowledged()
			stored, err := ben.device.ReadFile(t.Context(), shared, name, 0)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, stored), "the server's bytes differ")
		})
	}

	synced := t.TempDir()
	syncCommand := cluster.NewCommand(cluster.CreateDevice("ben", "desktop").Token, "sync", "films", synced)
	require.NoError(t, syncCommand.Start())
	defer func() { _, _ = syncCommand.Process.Kill(), syncCommand.Wait() }()
	for program, scripts := range programScripts {
		t.Run(program, func(t *testing.T) {
			if _, err := exec.LookPath(program); err != nil {
				t.Skipf("%s is not installed", program)
			}
			directory := ana.getPath("films/" + program)
			require.NoError(t, os.Mkdir(directory, 0o755))
			for _, script := range scripts.steps {
				runScript(t, directory, "LOCAL="+t.TempDir()+"; "+script)
				ana.waitUntilAcknowledged()
			}
			expected := describeTree(directory)
			require.Greater(t, len(expected), 1)
			for _, other := range []string{ben.getPath("films/" + program), filepath.Join(synced, program)} {
				testcluster.WaitUntil(t, other+" is identical", func() bool { return maps.Equal(expected, describeTree(other)) })
				runScript(t, other, scripts.check)
			}
			require.Zero(t, ana.getStatus().ConflictCount)
		})
	}
}

// programScripts run in one mount, with a commit after each step. check only reads.
var programScripts = map[string]struct {
	steps []string
	check string
}{
	"ffmpeg": {[]string{
		`ffmpeg -v error -f lavfi -i testsrc=d=4:s=320x240:r=25 -c:v mpeg4 -q:v 1 -movflags +faststart cut.mp4`,
		`mkdir frames; ffmpeg -v error -ss 2 -i cut.mp4 frames/%04d.png`,
		`ffmpeg -v error -i frames/%04d.png -c:v ffv1 frames.mkv`,
	}, `test "$(ffmpeg -v error -i frames.mkv -f framecrc - | grep -vc '^#')" = 50; ffmpeg -v error -xerror -ss 3 -i cut.mp4 -f null -`},
	"git": {[]string{
		`git init -q -b main; git config user.name a; git config user.email a@example.com; for i in 1 2 3; do echo $i > f$i; git add .; git commit -qm $i; done`,
		`git checkout -qb side; mkdir d; git mv f1 d/; echo more >> f2; ln -s f3 link; git add .; git commit -qm side; git checkout -q main`,
		`git merge -q side; git gc -q; git status --short`,
	}, `git --no-optional-locks fsck --strict; test "$(git rev-list --count HEAD)" = 4; test -z "$(git --no-optional-locks status --short)"`},
	"rsync": {[]string{
		`mkdir -p $LOCAL/a/b; head -c 3000000 /dev/urandom > $LOCAL/a/clip; echo x > $LOCAL/a/b/run; chmod 700 $LOCAL/a/b/run; ln -s clip $LOCAL/a/link
		 rsync -a $LOCAL/ ./; test -z "$(rsync -ai $LOCAL/ ./)"`,
		`rsync -a ./ $LOCAL/; echo longer > $LOCAL/a/b/run; rm $LOCAL/a/link; echo tail >> $LOCAL/a/clip; rsync -a --delete $LOCAL/ ./; test -z "$(rsync -aic $LOCAL/ ./)"`,
	}, `test -x a/b/run; test ! -L a/link; test "$(stat -c %s a/clip)" = 3000005`},
	"vim": {[]string{
		`echo one > notes.txt`,
		`vim -u NONE -i NONE -N -es -c 'set writebackup backupskip= backupcopy=no swapfile' -c '%s/one/two/' -c w -c '%s/two/three/' -c wq notes.txt`,
	}, `test "$(cat notes.txt)" = three; test "$(ls -A)" = notes.txt`},
	"sqlite3": {[]string{
		`sqlite3 clips.db 'create table t(x); with recursive n(i) as (select 1 union all select i+1 from n where i<500) insert into t select randomblob(900) from n'`,
		`for i in 1 2 3 4; do sqlite3 -cmd '.timeout 100000' clips.db 'insert into t values (1)' & done; wait`,
		`sqlite3 clips.db 'pragma journal_mode=wal; delete from t where rowid % 2 = 0; vacuum; pragma journal_mode=delete'`,
	}, `test "$(sqlite3 -readonly clips.db 'pragma integrity_check; select count(*) from t' | xargs)" = "ok 252"`},
}

// compareRandomAccess applies the same operations to path and to a local file, and returns the final bytes.
func compareRandomAccess(t *testing.T, seed uint64, m *mountProcess, path string) []byte {
	const maxSize = 3 << 20
	random, paths := rand.New(rand.NewPCG(seed, 0)), [2]string{filepath.Join(t.TempDir(), "model"), path}
	var files [2]*os.File
	reopenFiles := func(isReopened bool, whileClosed func()) {
		for _, file := range files {
			if file != nil {
				require.NoError(t, file.Close())
			}
		}
		for index := range files {
			if whileClosed(); isReopened {
				var err error
				files[index], err = os.OpenFile(paths[index], os.O_RDWR|os.O_CREATE, 0o644)
				require.NoError(t, err)
			}
		}
	}
	reopenFiles(true, func() {})
	for step, size := 0, 0; step < 600; step++ {
		operation, offset := random.IntN(100), random.IntN(maxSize)
		data := testcluster.GenerateContent(step, 1+random.IntN(1<<random.IntN(19)))
		if operation >= 98 {
			reopenFiles(true, m.waitUntilAcknowledged)
			continue
		}
		var results [2][]byte
		for index, file := range files {
			switch {
			case operation < 35:
				_, err := file.WriteAt(data, int64(offset))
				require.NoError(t, err)
				size = max(size, offset+len(data))
			case operation < 42:
				require.NoError(t, file.Truncate(int64(offset)))
				size = offset
			case operation < 45:
				require.NoError(t, file.Sync())
				require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			case operation < 75 || size == 0:
				results[index] = make([]byte, len(data))
				count, _ := file.ReadAt(results[index], int64(offset)) // The counts are compared.
				results[index] = results[index][:count]
			default:
				mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
				require.NoError(t, err)
				if part := mapping[offset%size : min(size, offset%size+len(data))]; operation < 88 {
					copy(part, data)
				} else {
					results[index] = bytes.Clone(part)
				}
				require.NoError(t, unix.Munmap(mapping))
			}
		}
		require.True(t, bytes.Equal(results[0], results[1]), "step %d, operation %d, offset %d", step, operation, offset)
	}
	reopenFiles(false, func() {})
	expected := readFile(t, paths[0])
	require.True(t, expected == readFile(t, path), "the final bytes differ")
	return []byte(expected)
}
