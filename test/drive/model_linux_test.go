package drive

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/names"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestDriveEqualsLocalDirectory")
	seedCount = flag.Uint64("seed-count", 2, "the number of its seeds")
)

// describeTree returns the type, content and executable bit of each entry.
func describeTree(t *testing.T, root string) map[string]string {
	entries := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.Name() == names.StateDirectory:
			return fs.SkipDir
		case entry.IsDir():
			entries[path] = "directory"
		default:
			info, err := entry.Info()
			require.NoError(t, err)
			data, err := os.ReadFile(filepath.Join(root, path))
			entries[path] = fmt.Sprintf("%d %x %o", info.Size(), sha256.Sum256(data), info.Mode()&0o100)
			return err
		}
		return err
	}))
	return entries
}

// modelSide is the drive, or the local directory that it must equal.
type modelSide struct {
	root      string
	openFiles [3]*os.File
}

func (s *modelSide) closeFiles() {
	for index, file := range s.openFiles {
		if s.openFiles[index] = nil; file != nil {
			file.Close()
		}
	}
}

func generatePath(random *rand.Rand) string {
	return filepath.Join([]string{"", "", "a", "b", "a/b", "b/a"}[random.IntN(6)], []string{"a", "b", "x", "y", "z", "x", "y", "z"}[random.IntN(8)])
}

// applyOperation draws from random independently of any result, so that equal generators select equal operations.
func (s *modelSide) applyOperation(random *rand.Rand) (description string) {
	kind, path, otherPath, slot := random.IntN(20), generatePath(random), generatePath(random), &s.openFiles[random.IntN(len(s.openFiles))]
	offset, data := random.Int64N(1<<random.IntN(22)), []byte(generateText(random.Int(), random.IntN(1<<random.IntN(22))))
	flags := []int{os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_TRUNC | os.O_CREATE, os.O_RDWR | os.O_CREATE}[random.IntN(5)]
	description = fmt.Sprintf("kind %d, %s, %s, offset %d, %d bytes, flags %#x:", kind, path, otherPath, offset, len(data), flags)
	path, otherPath = filepath.Join(s.root, path), filepath.Join(s.root, otherPath)
	var err error
	switch {
	case kind < 2:
		err = os.WriteFile(path, data, 0o644)
	case kind < 5:
		err = unix.Rename(path, otherPath)
	case kind == 5:
		err = unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, otherPath, unix.RENAME_EXCHANGE)
	case kind == 6:
		err = os.Remove(path)
	case kind == 7:
		err = os.Mkdir(path, 0o755)
	case kind == 8:
		err = os.Truncate(path, offset)
	case kind == 9:
		err = os.Chmod(path, 0o755)
	case kind < 12:
		data, err = os.ReadFile(path)
	case kind < 15:
		if *slot != nil {
			(*slot).Close()
		}
		*slot, err = os.OpenFile(path, flags, 0o644)
	case *slot == nil:
	case kind < 17:
		_, err = (*slot).WriteAt(data, offset)
	case kind == 17:
		err = (*slot).Truncate(offset)
	default:
		var length int
		length, err = (*slot).ReadAt(data, offset)
		data = data[:length]
	}
	errno, _ := errors.AsType[syscall.Errno](err)
	return fmt.Sprintf("%s %v, %x", description, errno, sha256.Sum256(data))
}

// TestDriveEqualsLocalDirectory applies random operations to stubs, unlisted directories and open files while the engine uploads, evicts and restarts.
func TestDriveEqualsLocalDirectory(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			ana, ben := createDevices(t, cluster, fmt.Sprint(seed))
			runModel(t, ana, ben, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func runModel(t *testing.T, ana, ben *device, random *rand.Rand) {
	const roundCount, operationCount = 4, 60
	actual, expected := &modelSide{root: ana.root}, &modelSide{root: t.TempDir()}
	defer actual.closeFiles()
	defer expected.closeFiles()
	for _, directory := range []string{"", "a", "b", "a/b", "b/a"} {
		require.NoError(t, os.MkdirAll(filepath.Join(expected.root, directory), 0o755))
		for _, name := range []string{"x", "y", "z"} {
			content := generateText(random.Int(), random.IntN(4<<20>>random.IntN(8)))
			require.NoError(t, os.WriteFile(filepath.Join(expected.root, directory, name), []byte(content), 0o644))
			ben.saveRemoteFile(filepath.Join(directory, name), content)
		}
	}
	ana.startDrive("--cache-size", "16MiB")
	for range roundCount {
		for range operationCount {
			seed := random.Uint64()
			result := expected.applyOperation(rand.New(rand.NewPCG(seed, 0)))
			t.Log(result)
			require.Equal(t, result, actual.applyOperation(rand.New(rand.NewPCG(seed, 0))))
			if random.IntN(15) == 0 {
				ana.getStatus() // It makes the engine scan.
			}
		}
		actual.closeFiles()
		expected.closeFiles()
		switch random.IntN(3) {
		case 0:
			ana.killDrive()
			ana.startDrive("--cache-size", "16MiB")
		case 1:
			ana.waitUntilSynced()
		}
	}
	ana.waitUntilSynced()
	require.Equal(t, describeTree(t, expected.root), describeTree(t, actual.root))
	ben.runCLI(0, "get", "-r", ben.getRemotePath(""), filepath.Join(ben.home, "download"))
	require.Equal(t, describeTree(t, expected.root), describeTree(t, filepath.Join(ben.home, "download")))
}
