package segmenttest

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	seekTime       = 8 * time.Millisecond
	bytesPerSecond = 150e6
)

// SeekingDisk adds up the time that a busy HDD without a cache would take for the reads: other
// requests move its head, so each read costs a seek. It does not sleep.
type SeekingDisk struct {
	vfs.FS
	busyTime atomic.Int64
}

// GetBusyTime returns the modelled time of all reads so far.
func (d *SeekingDisk) GetBusyTime() time.Duration { return time.Duration(d.busyTime.Load()) }

// Open implements vfs.FS.
func (d *SeekingDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	d.chargeRead(0)
	opened, err := d.FS.Open(name, options...)
	return &seekingFile{File: opened, disk: d}, err
}

func (d *SeekingDisk) chargeRead(byteCount int) {
	d.busyTime.Add(int64(seekTime) + int64(float64(byteCount)/bytesPerSecond*float64(time.Second)))
}

type seekingFile struct {
	vfs.File
	disk *SeekingDisk
}

func (f *seekingFile) Read(buffer []byte) (int, error) {
	f.disk.chargeRead(len(buffer))
	return f.File.Read(buffer)
}

func (f *seekingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.chargeRead(len(buffer))
	return f.File.ReadAt(buffer, offset)
}
