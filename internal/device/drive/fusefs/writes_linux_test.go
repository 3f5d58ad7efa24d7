package fusefs

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// X181
func TestChangeOfOneHardLinkDoesNotLeadToTheOther(t *testing.T) {
	const stagedPath = ".tessera/staged"
	for name, change := range map[string]func(f *fixture) error{
		"replacement": func(f *fixture) error { return f.engine.Exchange(stagedPath, "working") },
		"removal":     func(f *fixture) error { return f.engine.RemoveFile("working") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "master", stagedPath)
			require.NoError(t, f.engine.MakeHardLink("master", "working"))
			id := f.lookUpNames("master")[0]
			require.Equal(t, id, f.lookUpNames("working")[0])
			require.NoError(t, change(f))
			require.Contains(t, f.invalidations.pending, invalidation{f.volume.root.id, "working"})
			_, status := f.openFile(id)
			require.Equal(t, fuse.Status(syscall.ESTALE), status, "the kernel may have reached the node by either name")
			handleID, _ := f.openFile(f.lookUpNames("master")[0])
			require.Equal(t, "master", f.readFile(handleID))
		})
	}
}

// X185. The truncation of a stub is not durable until the first fsync, which makes that fsync observable.
func TestSynchronousWriteIsFsynced(t *testing.T) {
	for flag, isDurable := range map[uint32]bool{0: false, unix.O_DSYNC: true, unix.O_SYNC: true} {
		f := newFixture(t)
		store := f.volume.store.(listedStore)
		require.NoError(t, os.WriteFile(filepath.Join(store.directory, "take"), store.stubs.EncodeStub(localfs.Placeholder{Size: 1000}), 0o644))
		id, out := f.lookUpNames("take")[0], fuse.OpenOut{}
		require.Equal(t, fuse.OK, f.Open(nil, &fuse.OpenIn{InHeader: fuse.InHeader{NodeId: id}, Flags: unix.O_WRONLY | unix.O_TRUNC | flag}, &out))
		_, status := f.Write(nil, &fuse.WriteIn{Fh: out.Fh, Flags: unix.O_WRONLY | flag}, []byte("sample"))
		require.Equal(t, fuse.OK, status)
		require.Equal(t, !isDurable, f.table.getNode(id).hasUnsyncedHydration.Load(), "flag %#x", flag)
		f.Release(nil, &fuse.ReleaseIn{Fh: out.Fh})
	}
}

func TestLostWritesEqualABitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var state lostWrites
	var expected [40]bool
	for range 5000 {
		start := random.Int64N(int64(len(expected)))
		changed, isLost := byteRange{start, min(int64(len(expected)), start+1+random.Int64N(12))}, random.IntN(2) == 0
		if isLost {
			state.addLocked(changed)
		} else {
			state.removeLocked(changed)
		}
		for offset := changed.start; offset < changed.end; offset++ {
			expected[offset] = isLost
		}
		var actual [len(expected)]bool
		var previousEnd int64
		for _, lost := range state.ranges {
			require.True(t, previousEnd <= lost.start && lost.start < lost.end, "%v", state.ranges)
			for previousEnd = lost.start; previousEnd < lost.end; previousEnd++ {
				actual[previousEnd] = true
			}
		}
		require.Equal(t, expected, actual)
	}
}
