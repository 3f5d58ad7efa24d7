package sync

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// accessMapping calls access with a shared mapping of the first 3 bytes of the file at filePath.
func accessMapping(t *testing.T, filePath string, access func(data []byte)) {
	file, err := os.OpenFile(filePath, os.O_RDWR, 0)
	require.NoError(t, err)
	data, err := unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	access(data)
	require.NoError(t, errors.Join(unix.Munmap(data), file.Close()))
}

func TestMappedEditsMakeNoCopyAndAStaleSaveAfterAnOpenIsAnnounced(t *testing.T) {
	ana, ben := createDevices(t, testcluster.Start(t, localcluster.Options{}))
	posterPath := filepath.Join(ben.root, "poster.psd")
	startWithPoster(ana, ben)
	runInTurn(ana, ben, "ben: cat poster.psd", "ana: echo one > poster.psd")
	accessMapping(t, posterPath, func(data []byte) { require.Equal(t, "one", string(data)) })
	runInTurn(ana, ben, "ben: true", "ben: echo two > poster.psd", "ana: grep two poster.psd; echo six > poster.psd")
	accessMapping(t, posterPath, func(data []byte) {
		copy(data, "ten")
		require.NoError(t, os.Chtimes(posterPath, time.Now(), time.Now()))
	})
	runInTurn(ana, ben, "ben: true", "ana: grep ten poster.psd; echo ana > poster.psd")
	require.Empty(t, ana.listMatches("poster (conflict *"))
	runInTurn(ana, ben,
		"ben: : < poster.psd", "ben: : <> poster.psd", "ben: touch poster.psd", "ben: echo ben > poster.psd")
	requireAnnouncedSave(ana, ben)
}
