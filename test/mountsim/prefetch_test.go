package mountsim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/mount"
)

func TestProjectOpenedInAnyOrderFetchesTheEdgesOfItsOtherClips(t *testing.T) {
	const clipCount, clipSize, headerSize, openedCount = 12, 1 << 20, 100, 5
	w := newWorld(t, 2, func(options *mount.Options) { options.CacheSize = 1 << 30 })
	ana, ben := w.devices[0], w.devices[1]
	getContent := func(index int) string { return strings.Repeat(fmt.Sprintf("%08d", index), clipSize/8) }
	getName := func(index int) string { return fmt.Sprintf("%c.mov", 'a'+index) }
	for index := range clipCount {
		ana.mustWrite(getName(index), getContent(index))
	}
	w.waitUntilDelivered(ana, ben)
	require.NoError(t, ben.withNode("", func(root mount.Attributes) error {
		_, err := ben.ReadDirectory(root.Node)
		return err
	}))
	for count, index := range rand.New(rand.NewPCG(1, 1)).Perm(clipCount) {
		if count == openedCount {
			w.waitUntil("the prefetches have ended", func() bool { return ben.GetProgress().Mount.RequestedBytes == 0 })
			ben.connection.isOffline.Store(true)
		}
		handle, _, err := ben.openFile(getName(index), mount.Readable)
		require.NoError(t, err)
		for _, offset := range []int64{0, clipSize - headerSize} {
			buffer := make([]byte, headerSize)
			_, err = handle.Read(buffer, offset)
			require.NoError(t, err)
			require.Equal(t, getContent(index)[offset:][:headerSize], string(buffer))
		}
		handle.Close()
	}
	require.Less(t, ben.GetProgress().DownloadedBytes, int64(clipCount*clipSize/2))
}
