// Package scrub finds edits that leave the fingerprint unchanged, by reading files at a bounded rate. It only has them hashed again.
package scrub

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/volumes"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

const (
	scrubBytesPerSecond = 4 << 20
	// minScrubbedBytes is what the opening of a file counts as.
	minScrubbedBytes = 64 << 10
	// Between passes the disk rests for scrubIdleFactor times the last one, within these limits.
	scrubIdleFactor  = 4
	minScrubIdleTime = 2 * time.Second
	maxScrubIdleTime = 24 * time.Hour
)

// Scrubber reads the files on volumes without ctimes, such as exFAT. An edit that keeps the size and the mtime leaves their fingerprints unchanged.
// It reads a second's worth of blocks in each job, so it never holds a file for long, and no other work waits for it.
type Scrubber struct {
	Trees      *tree.Tree
	Volumes    *volumes.Table
	Database   *statedb.Database
	Filesystem localfs.Filesystem
	Now        func() time.Time
	RunJob     inbox.JobRunner

	backlog []*tree.Node
	// offset is the number of bytes of backlog[0] that have been read.
	offset            int64
	isRunning         bool
	passTime, dueTime time.Time
}

// scrubbedRange is the part of a file that one job reads.
type scrubbedRange struct {
	node        *tree.Node
	nodeID      tree.NodeID
	path        string
	fingerprint localfs.Fingerprint
	contentID   block.Hash
	// The job reads the blocks that start from startOffset and before endOffset.
	startOffset, endOffset int64
	isMismatch             bool
}

// RunStep starts the next job, if it is due.
func (s *Scrubber) RunStep(ctx context.Context) {
	now := s.Now()
	if s.isRunning || now.Before(s.dueTime) {
		return
	}
	if len(s.backlog) == 0 {
		nodes := s.listFilesWithoutChangeTimes()
		startIndex := uint64(now.Unix()) % uint64(max(1, len(nodes))) // A client that restarts often would otherwise never reach the end.
		s.backlog, s.passTime = slices.Concat(nodes[startIndex:], nodes[:startIndex]), now
	}
	ranges, byteCount := s.takeRanges()
	if s.dueTime = now.Add(time.Duration(byteCount) * time.Second / scrubBytesPerSecond); len(s.backlog) == 0 {
		s.dueTime = s.dueTime.Add(min(max(minScrubIdleTime, scrubIdleFactor*s.dueTime.Sub(s.passTime)), maxScrubIdleTime))
	}
	if s.isRunning = len(ranges) > 0; !s.isRunning {
		return
	}
	s.RunJob(func() {
		for index := range ranges {
			ranges[index].isMismatch = s.hasMismatch(ctx, ranges[index])
		}
	}, func() {
		s.isRunning = false
		for _, read := range ranges {
			if node := read.node; read.isMismatch && node.Local != nil && node.Fingerprint == read.fingerprint && node.Local.ID == read.contentID {
				s.Trees.DiscardContentID(node)
			}
		}
	})
}

func (s *Scrubber) takeRanges() (ranges []scrubbedRange, byteCount int64) {
	for len(s.backlog) > 0 && byteCount < scrubBytesPerSecond {
		node, startOffset := s.backlog[0], s.offset
		isReadable := node.Local != nil && node.HasSyncedData()
		if isReadable {
			s.offset = min(node.Local.Size, startOffset+scrubBytesPerSecond-byteCount)
			byteCount += max(minScrubbedBytes, s.offset-startOffset)
			ranges = append(ranges, scrubbedRange{node, node.ID, node.GetPath(tree.Local), node.Fingerprint, node.Local.ID, startOffset, s.offset, false})
		}
		if !isReadable || s.offset >= node.Local.Size {
			s.backlog, s.offset = s.backlog[1:], 0
		}
	}
	return ranges, byteCount
}

// hasMismatch is false after an error. A scan finds a changed fingerprint, and the next pass reads the range again.
func (s *Scrubber) hasMismatch(ctx context.Context, read scrubbedRange) bool {
	list, isFound := s.Database.FindBlockList(read.nodeID, tree.Local, read.contentID)
	var offset int64
	for ; len(list) > 0 && offset < read.startOffset; list = list[1:] {
		offset += int64(list[0].Size)
	}
	count := 0
	for endOffset := offset; count < len(list) && endOffset < read.endOffset; count++ {
		endOffset += int64(list[count].Size)
	}
	if !isFound || count == 0 {
		return false
	}
	source, err := localfs.OpenExpected(s.Filesystem, read.path, read.fingerprint)
	if err != nil {
		return false
	}
	defer source.Close()
	isEqual, err := list[:count].Matches(ctx, io.NewSectionReader(source, offset, list[:count].Size()))
	info, statErr := source.Stat()
	return !isEqual && err == nil && statErr == nil && info.Fingerprint() == read.fingerprint
}

// listFilesWithoutChangeTimes omits a volume that cannot be probed, such as a read-only one.
func (s *Scrubber) listFilesWithoutChangeTimes() (files []*tree.Node) {
	for _, volume := range s.Volumes.ListVolumes() {
		if volume != s.Trees.Root() { // The probe would create a state directory on each nested volume.
			if info, err := s.Filesystem.Stat(volume.GetPath(tree.Local)); err != nil || !info.HasWeakIdentity {
				continue
			}
		}
		if capabilities, err := s.Volumes.GetCapabilities(volume); err != nil || capabilities.HasChangeTimes {
			continue
		}
		for _, node := range s.Trees.ListSubtree(tree.Local, volume) {
			if node.Kind == localfs.KindFile && s.Volumes.FindVolume(node.Local.Parent) == volume {
				files = append(files, node)
			}
		}
	}
	return files
}
