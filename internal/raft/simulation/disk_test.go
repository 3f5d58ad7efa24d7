package simulation

import (
	"errors"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/state"
)

// disk holds a node's log files, and stands in for Pebble, whose goroutines
// would make runs irreproducible.
type disk struct {
	*vfs.MemFS
	committed, flushed *kv.Memory
	// tear, if set, returns how many bytes of a write precede the crash.
	tear func(size int) int
}

func newDisk() *disk {
	return &disk{MemFS: vfs.NewCrashableMem(), committed: kv.NewMemory(), flushed: kv.NewMemory()}
}

// cloneDurable returns what survives a power loss.
func (d *disk) cloneDurable(keepUnsynced bool) *disk {
	var options vfs.CrashCloneCfg
	if keepUnsynced {
		options = vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}
	}
	return &disk{MemFS: d.CrashClone(options), committed: d.flushed, flushed: d.flushed}
}

func (d *disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.MemFS.OpenReadWrite(name, category, options...)
	return tearableFile{File: file, disk: d}, err
}

type tearableFile struct {
	vfs.File
	disk *disk
}

func (f tearableFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.disk.tear == nil {
		return f.File.WriteAt(data, offset)
	}
	count, err := f.File.WriteAt(data[:f.disk.tear(len(data))], offset)
	return count, errors.Join(err, errors.New("the process crashed during the write"))
}

func (d *disk) NewBatch() state.Batch { return memoryBatch{Memory: d.committed.Clone(), disk: d} }

func (d *disk) NewLongView() state.View { return d.NewView() }

func (d *disk) NewView() state.View { return d.NewBatch() }

func (d *disk) NewLoader() state.Loader { return memoryLoader{d} }

func (d *disk) EstimateSize(_, _ []byte) uint64 { return 0 }

// memoryLoader makes each key durable at once, ahead of earlier batches, as an ingested table does.
type memoryLoader struct{ disk *disk }

func (l memoryLoader) Set(key, value []byte) error {
	l.disk.committed, l.disk.flushed = l.disk.committed.Clone(), l.disk.flushed.Clone()
	l.disk.committed.Set(key, value)
	l.disk.flushed.Set(key, value)
	return nil
}

func (memoryLoader) Commit() error { return nil }

func (memoryLoader) Close() {}

func (d *disk) Flush() error {
	d.flushed = d.committed
	return nil
}

type memoryBatch struct {
	*kv.Memory
	disk *disk
}

func (b memoryBatch) Commit() error {
	b.disk.committed = b.Memory
	return nil
}

func (memoryBatch) Close() {}
