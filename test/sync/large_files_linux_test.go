package sync

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

func (d *device) readTransferredBytes(run func(link *slowLink)) int64 {
	link := d.startSlowLink(0)
	run(link)
	return link.uploadedBytes.Load() + link.downloadedBytes.Load()
}

var largeFileScenarios = map[string]scenario{
	"a shifted clip sends and fetches only the blocks that changed": func(t *testing.T, ana, ben *device) {
		data := testcluster.GenerateContent(20, 12*productionBlockSize+500_000)
		ana.saveByRename("clip", data)
		ana.syncOnce(0)
		ben.syncOnce(0)
		data = slices.Concat(data[:32], testcluster.GenerateContent(21, 300_000), data[32:len(data)-300_000])
		ana.saveByRename("clip", data)
		for _, current := range []*device{ana, ben} {
			byteCount := current.readTransferredBytes(func(link *slowLink) { current.runOver(link, "sync", "--once", ana.namespace.String(), current.root) })
			require.Less(t, byteCount, int64(3*productionBlockSize))
		}
		require.True(t, ben.hasLocalContent("clip", data))

		data = slices.Concat(data[:100], []byte("a longer title"), data[100:])
		ben.saveByRename("clip", data)
		byteCount := ben.readTransferredBytes(func(link *slowLink) {
			ben.runOver(link, "put", filepath.Join(ben.root, "clip"), ben.namespace.String()+":clip", "--base", "2")
		})
		require.Less(t, byteCount, int64(2*productionBlockSize))
		ben.requireRemoteContent("clip", data)
		ben.syncOnce(0)
		require.Equal(t, 3, ben.countRevisions("clip"))
	},
	"a download shares the storage of unchanged blocks on XFS": func(t *testing.T, ana, ben *device) {
		if _, err := exec.LookPath("mkfs.xfs"); err != nil {
			prerequisite.ReportMissing(t, "%v", err)
		}
		ben.runShell("mkdir card; truncate -s 300M ../image; mkfs.xfs -q ../image")
		ben.mountImage("image")
		data := testcluster.GenerateContent(22, 4*productionBlockSize)
		ana.runShell("mkdir card")
		ana.saveByRename("card/clip", data)
		ana.syncOnce(0)
		ben.syncOnce(0)
		ana.saveByRename("card/longer", append(data, "tail"...))
		ana.syncOnce(0)
		before := ben.readFreeBytes("card")
		ben.syncOnce(0)
		require.True(t, ben.hasLocalContent("card/longer", append(data, "tail"...)))
		require.Less(t, before-ben.readFreeBytes("card"), int64(productionBlockSize))
	},
	"a file that keeps growing makes few revisions and arrives whole": func(t *testing.T, ana, ben *device) {
		const appendCount = 12
		data := testcluster.GenerateContent(23, 24*productionBlockSize)
		ana.saveByRename("recording", data)
		ana.startSync()
		for index := range appendCount {
			if index < 2 {
				ana.waitForState(status.Synced)
			}
			time.Sleep(500 * time.Millisecond)
			part := testcluster.GenerateContent(24+index, 100_000)
			file, err := os.OpenFile(filepath.Join(ana.root, "recording"), os.O_WRONLY|os.O_APPEND, 0)
			require.NoError(t, err)
			_, err = file.Write(part)
			require.NoError(t, errors.Join(err, file.Close()))
			data = append(data, part...)
		}
		ana.waitForState(status.Synced)
		ben.syncOnce(0)
		require.True(t, ben.hasLocalContent("recording", data))
		require.Less(t, ana.countRevisions("recording"), appendCount/2+2)
	},
}

func (d *device) readFreeBytes(path string) int64 {
	var volume unix.Statfs_t
	require.NoError(d.t, unix.Statfs(filepath.Join(d.root, path), &volume))
	return int64(volume.Bfree) * volume.Bsize
}
