package localfs

import (
	"os"
	"sync"
)

// getBootKey returns a hash of the boot ID. The kernel numbers mounts from the same start in each boot.
var getBootKey = sync.OnceValue(func() uint64 {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without /proc, only the number of a mount counts.
	return hashBootID(bootID)
})
