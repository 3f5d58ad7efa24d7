package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

const (
	// ManifestName is the name of the manifest in Options.ManifestDirectory.
	ManifestName = "index.manifest"
	// The last byte is the format version.
	manifestMagic = "TSI\x03"
)

type partitionRow struct {
	ID     uint32
	Stored Summary
}

type segmentRow struct {
	ID    uint32
	State Segment
}

// checkpoint holds the totals that belong to a set of entries.
type checkpoint struct {
	partitions []partitionRow
	segments   []segmentRow
	// held has a row for each partition with trash, which covers its other blocks.
	held  []partitionRow
	clock int64
}

// manifest is stored as its magic, the partition count, five counted tables, the clock and a checksum.
// The fifth table lists runs of format version 2, which this release neither writes nor reads.
type manifest struct {
	partitionCount uint32
	runs           []runHeader
	checkpoint
}

func appendTable[Row any](buffer []byte, rows []Row) []byte {
	buffer, _ = binary.Append(binary.LittleEndian.AppendUint32(buffer, uint32(len(rows))), binary.LittleEndian, rows) // Rows have a fixed size.
	return buffer
}

func readTable[Row any](input *bytes.Reader, rows *[]Row) error {
	var rowCount uint32
	if err := binary.Read(input, binary.LittleEndian, &rowCount); err != nil || int64(rowCount)*int64(binary.Size(new(Row))) > int64(input.Len()) {
		return io.ErrUnexpectedEOF
	}
	*rows = make([]Row, rowCount)
	return binary.Read(input, binary.LittleEndian, *rows)
}

func (m *manifest) encode() []byte {
	buffer := binary.LittleEndian.AppendUint32([]byte(manifestMagic), m.partitionCount)
	buffer = appendTable(appendTable(appendTable(buffer, m.runs), m.partitions), m.segments)
	return appendChecksum(binary.LittleEndian.AppendUint64(appendTable(appendTable(buffer, m.held), []uint64{}), uint64(m.clock)))
}

func appendChecksum(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer, castagnoliTable))
}

func decodeManifest(encoded []byte) (*manifest, error) {
	end := len(encoded) - 4
	if end < 8 || string(encoded[:4]) != manifestMagic || crc32.Checksum(encoded[:end], castagnoliTable) != binary.LittleEndian.Uint32(encoded[end:]) {
		return nil, fmt.Errorf("%s is damaged or has another format version", ManifestName)
	}
	result, input := &manifest{partitionCount: binary.LittleEndian.Uint32(encoded[4:])}, bytes.NewReader(encoded[8:end])
	var version2RunIDs []uint64
	err := errors.Join(readTable(input, &result.runs), readTable(input, &result.partitions), readTable(input, &result.segments),
		readTable(input, &result.held), readTable(input, &version2RunIDs), binary.Read(input, binary.LittleEndian, &result.clock))
	if len(version2RunIDs) > 0 {
		return nil, fmt.Errorf("%s lists %d runs of format version 2", ManifestName, len(version2RunIDs))
	}
	return result, err
}

// GetFlushedClock returns the result of Options.GetClock at the last flush, also of an earlier process, or 0.
func (x *Index) GetFlushedClock() int64 {
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	return x.flushed.clock
}

func (x *Index) getManifestPath() string {
	return x.options.FS.PathJoin(x.options.ManifestDirectory, ManifestName)
}

// Open returns the index in the state of its last flush, or an empty one if that cannot be loaded.
func Open(options Options) *Index {
	options.MemtableLength = cmp.Or(options.MemtableLength, defaultMemtableLength)
	x := &Index{
		options: options, flushRequests: make(chan struct{}, 1),
		partitions: make([]partitionTotals, options.PartitionCount), segments: map[uint32]Segment{},
		unreadableRanges: map[uint32]unreadableRange{},
	}
	if _, err := options.FS.Stat(x.getManifestPath()); !errors.Is(err, fs.ErrNotExist) {
		if err := x.loadManifest(); err != nil {
			options.Logger.Warn("rebuilding the block index from the segments", "error", err)
		}
	}
	x.removeUnusedRuns(options.RunDirectory)
	if options.ManifestDirectory != options.RunDirectory {
		x.removeUnusedRuns(options.ManifestDirectory) // An earlier process may have had no separate RunDirectory.
	}
	return x
}

// removeUnusedRuns leaves what it cannot remove to the next Open.
func (x *Index) removeUnusedRuns(directory string) {
	names, _ := x.options.FS.List(directory)
	for _, name := range names {
		if strings.HasSuffix(name, runSuffix) && !slices.ContainsFunc(x.runs, func(used *run) bool { return used.getName() == name }) {
			_ = x.options.FS.Remove(x.options.FS.PathJoin(directory, name))
		}
	}
}

// loadManifest changes nothing if it fails.
func (x *Index) loadManifest() error {
	file, err := x.options.FS.Open(x.getManifestPath())
	if err != nil {
		return err
	}
	encoded, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	loaded, err := decodeManifest(encoded)
	if err != nil {
		return err
	}
	if int(loaded.partitionCount) != len(x.partitions) {
		return fmt.Errorf("%s has %d partitions, expected %d", ManifestName, loaded.partitionCount, len(x.partitions))
	}
	var runs []*run
	for _, header := range loaded.runs {
		opened, err := openRun(x.options.FS, x.options.RunDirectory, header)
		if err != nil {
			releaseRuns(runs)
			return err
		}
		runs = append(runs, acquireRuns([]*run{opened})...)
	}
	x.runs, x.flushed = runs, loaded.checkpoint
	for _, row := range loaded.partitions {
		x.partitions[row.ID] = partitionTotals{live: row.Stored, held: row.Stored, stored: row.Stored}
		x.totals.Stored.addSummary(row.Stored, 1)
	}
	for _, row := range loaded.held {
		totals := &x.partitions[row.ID]
		totals.live, totals.held = row.Stored, row.Stored
		x.totals.Trashed.addSummary(totals.stored, 1)
		x.totals.Trashed.addSummary(totals.held, -1)
	}
	x.totals.Live = x.totals.Stored
	x.totals.Live.addSummary(x.totals.Trashed, -1)
	for _, row := range loaded.segments {
		x.segments[row.ID] = row.State
		x.totals.SegmentBytes += row.State.Size - row.State.FreedBytes
		x.totals.ReferencedBytes += row.State.ByteCount
	}
	return nil
}

// saveManifest makes the current runs durable, unless they already are.
func (x *Index) saveManifest() error {
	x.manifestMutex.Lock()
	defer x.manifestMutex.Unlock()
	if err := x.GetError(); err != nil || !x.isManifestStale {
		return err
	}
	saved := manifest{partitionCount: uint32(len(x.partitions)), checkpoint: x.flushed}
	for _, listed := range x.runs {
		saved.runs = append(saved.runs, listed.runHeader)
	}
	filesystem, temporaryPath := x.options.FS, x.getManifestPath()+".tmp"
	file, err := filesystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(saved.encode())
	if err := errors.Join(err, file.SyncData(), file.Close(), atomicfile.SyncDirectoryOn(filesystem, x.options.RunDirectory)); err != nil {
		return err
	}
	if err := filesystem.Rename(temporaryPath, x.getManifestPath()); err != nil {
		return err
	}
	if err := atomicfile.SyncDirectoryOn(filesystem, x.options.ManifestDirectory); err != nil {
		return err
	}
	for _, obsolete := range x.obsoleteRuns {
		_ = filesystem.Remove(filesystem.PathJoin(x.options.RunDirectory, obsolete.getName())) // Otherwise the next Open removes it.
	}
	x.isManifestStale, x.obsoleteRuns = false, nil
	return nil
}
