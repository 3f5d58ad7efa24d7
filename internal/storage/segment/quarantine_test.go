package segment

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestQuarantineSurvivesACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, blocks := vfs.NewCrashableMem(), makeBlocks(newRandom(1), 1, 100)
		putSeparately(t, newTestOptions(disk), blocks)
		openTestStore(t, disk).Quarantine(blocks[0].Hash)
		synctest.Wait()
		require.False(t, openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{})).Pin(blocks[0].Ref(), 1))
	})
}
