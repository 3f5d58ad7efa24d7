package inject

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/tessera-drive/tessera/internal/base/fault/powerloss"
	"github.com/tessera-drive/tessera/internal/bench/workload"
	"github.com/tessera-drive/tessera/internal/localcluster"
)

const (
	flippedBitCount = 16
	// pauseDelay lets the system calls in progress at SIGSTOP finish.
	pauseDelay = 50 * time.Millisecond
)

// GetImageDirectory returns the path of the copy that CaptureImage makes.
func GetImageDirectory(member *localcluster.Node) string { return member.DataDirectory + ".image" }

// HasImage reports whether a rollback of member is possible.
func HasImage(member *localcluster.Node) bool {
	_, err := os.Stat(GetImageDirectory(member))
	return err == nil
}

// CaptureImage copies the data directory for one later rollback. The node is paused meanwhile.
func CaptureImage(member *localcluster.Node) error {
	if err := errors.Join(os.RemoveAll(GetImageDirectory(member)), member.Pause()); err != nil {
		return err
	}
	time.Sleep(pauseDelay)
	return errors.Join(os.CopyFS(GetImageDirectory(member), os.DirFS(member.DataDirectory)), member.Resume())
}

func wipeDisk(member *localcluster.Node) error {
	return errors.Join(member.Wipe(), os.RemoveAll(powerloss.GetLogPath(member.GetFaultFile())))
}

func restoreImage(member *localcluster.Node) error {
	if !HasImage(member) {
		return errors.New("no disk image was captured")
	}
	return errors.Join(wipeDisk(member), os.Rename(GetImageDirectory(member), member.DataDirectory))
}

func revertUnsyncedWrites(member *localcluster.Node) error {
	return powerloss.RevertUnsyncedWrites(member.DataDirectory, powerloss.GetLogPath(member.GetFaultFile()), rand.Float64())
}

type diskFile struct {
	path string
	size int64
}

// flipBits inverts random bits, uniformly over the bytes of the data directory. The node may be running.
func flipBits(member *localcluster.Node) error {
	var files []diskFile
	err := filepath.Walk(member.DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files = append(files, diskFile{path, info.Size()})
		}
		return ignoreConcurrentRemoval(err)
	})
	if err != nil || len(files) == 0 {
		return err
	}
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	for range flippedBitCount {
		chosen := files[workload.SampleWeighted(random, files, func(file diskFile) float64 { return float64(file.size) })]
		if err := ignoreConcurrentRemoval(flipBit(chosen.path, random.Int64N(8*chosen.size))); err != nil {
			return err
		}
	}
	return nil
}

func flipBit(path string, bitIndex int64) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var value [1]byte
	if _, err := file.ReadAt(value[:], bitIndex/8); err != nil {
		return err
	}
	value[0] ^= 1 << (bitIndex % 8)
	_, err = file.WriteAt(value[:], bitIndex/8)
	return err
}

func ignoreConcurrentRemoval(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
