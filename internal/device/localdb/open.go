// Package localdb opens the Pebble databases that hold a device's state.
package localdb

import (
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// cacheSize covers the blocks and memtables of all databases of a process.
const cacheSize = 32 << 20

var getSharedCache = sync.OnceValue(func() *pebble.Cache { return pebble.NewCache(cacheSize) })

// Open opens or creates the database in directory.
func Open(filesystem vfs.FS, directory string, logger *slog.Logger) (*pebble.DB, error) {
	return pebble.Open(directory, NewOptions(filesystem, logger))
}

// NewOptions returns the options of Open, which are valid for one database.
func NewOptions(filesystem vfs.FS, logger *slog.Logger) *pebble.Options {
	options := &pebble.Options{
		FS: filesystem, Logger: pebbleLogger{logger}, FormatMajorVersion: pebble.FormatVirtualSSTables,
		Cache: getSharedCache(), MemTableSize: 8 << 20, MaxOpenFiles: 128,
		// The default listener ends the process; the read that found the damage returns an error.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
	}
	// The default scheduler wakes ten times a second to see whether the concurrency has risen, which a constant one cannot.
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 1 }
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	return options
}

type pebbleLogger struct{ logger *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Warn("state database error", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. The next start recovers from the write-ahead log.
func (pebbleLogger) Fatalf(format string, arguments ...any) {
	pebble.DefaultLogger.Fatalf("state database failed: "+format, arguments...)
}
