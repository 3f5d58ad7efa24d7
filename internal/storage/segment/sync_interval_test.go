package segment

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRepairWritesDoNotLengthenTheSyncInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, err := Open(Options{FS: vfs.NewMem(), Directory: "/segments", PartitionCount: 1})
		require.NoError(t, err)
		defer store.Close()
		for number := range BusyWriteRate {
			require.NoError(t, store.Put([]Block{NewBlock(fmt.Append(nil, number))}, 0))
			time.Sleep(time.Second / (2 * BusyWriteRate))
			require.Zero(t, store.writer.meter.GetInterval(time.Second))
		}
	})
}
