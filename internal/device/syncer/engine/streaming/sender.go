// Package streaming moves the blocks of a large file before its commit. A Sender uploads and announces them while the file
// is written or hashed, and a Prefetcher downloads those that other devices announce.
//
// Neither changes a tree or the state, makes a node busy, or keeps the engine from being settled. The usual hash, upload and
// download follow, and only find that some of their work is done.
package streaming

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/inbox"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/sequences"
	"github.com/tessera-drive/tessera/internal/device/syncer/statedb"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
	"github.com/tessera-drive/tessera/internal/device/transfer"
)

// DefaultMinSize is the size from which streaming a file gains more than its requests cost.
const DefaultMinSize = 16 << 20

const (
	// Uploads get streams until there are maxStreamCount, and files that are not yet hashed until there are maxEarlyStreamCount.
	maxStreamCount, maxEarlyStreamCount = 256, 64
	maxSendingCount                     = 4
	// minSectionCount sections fit the smallest streamed file.
	minSectionCount = 4
	// A file that is truncated more than maxRestartCount times before it is uploaded, such as a scratch file, is no longer streamed.
	maxRestartCount = 2
	// A closed file is streamed once its hash has taken slowHashDuration.
	slowHashDuration = time.Second
	// roundInterval separates the jobs of one stream, and retryInterval follows a failed one.
	roundInterval, retryInterval = 50 * time.Millisecond, 5 * time.Second
	// A file that has left the tree may return under another name within renameTimeout.
	renameTimeout = 3 * time.Second
)

// Sender keeps a transfer.Stream for each large file that is written, hashed or uploaded.
type Sender struct {
	Trees     *tree.Tree
	State     *statedb.State
	Transfers *transfer.Manager
	Sequences *sequences.Sizer
	Now       func() time.Time
	RunJob    inbox.JobRunner
	// MinSize is the size of the smallest streamed file. With 0, none is.
	MinSize int64
	// IDPrefix starts each upload ID of this engine, and of no other.
	IDPrefix string
	Scanner  interface {
		IsIgnored(entryPath string, isDirectory bool) bool
	}
	Rules interface {
		CheckUploadable(ctx context.Context, nodes []*tree.Node) error
	}
	Holds interface{ MayHoldUpload(node *tree.Node) bool }

	streams                    []*stream
	createdCount, sendingCount int
}

// stream follows a file by its identity, because a rename may give the file to another node.
type stream struct {
	*transfer.Stream
	node     *tree.Node
	identity uint64
	// firstOffset is where the stream has started.
	firstOffset  int64
	restartCount int
	// dueTime is the earliest start of the next job, or zero if there is to be none. sentFingerprint is that of the file at the start of the last one.
	dueTime         time.Time
	sentFingerprint localfs.Fingerprint
	// cancel is set while a job runs.
	cancel context.CancelFunc
	// departureTime is when the file was first found absent.
	departureTime time.Time
}

func (c *stream) isPresent() bool {
	return c.node.Local != nil && c.node.Fingerprint.Identity == c.identity && c.node.IsInLocalTree()
}

func (s *Sender) findStream(identity uint64) *stream {
	if index := slices.IndexFunc(s.streams, func(other *stream) bool { return other.identity == identity }); index >= 0 {
		return s.streams[index]
	}
	return nil
}

// TrackNode follows every change of node.
func (s *Sender) TrackNode(node *tree.Node) {
	if current := s.findStream(node.Fingerprint.Identity); current != nil && node.Local != nil && node.Kind == localfs.KindFile {
		current.node = node
	}
}

// openStream returns the stream of the local file of node, or nil if it gets none.
func (s *Sender) openStream(node *tree.Node, maxCount int) *stream {
	if current := s.findStream(node.Fingerprint.Identity); current != nil || node.Local == nil || node.Kind != localfs.KindFile || node.IsStub() {
		return current
	}
	if s.MinSize == 0 || node.Local.Size < s.MinSize || len(s.streams) >= maxCount || s.Transfers.Chunking.BlockSize == 0 {
		return nil
	}
	opened := &stream{node: node, identity: node.Fingerprint.Identity}
	if node.Synced != nil && node.Local.Size >= node.Synced.Size {
		opened.firstOffset = node.Synced.Size // Only the hash can find an edit in place.
	}
	s.resetStream(opened)
	s.streams = append(s.streams, opened)
	return opened
}

func (s *Sender) resetStream(current *stream) {
	s.createdCount++
	current.Stream = s.Transfers.NewStream(fmt.Sprintf("%s%d", s.IDPrefix, s.createdCount), current.identity, current.firstOffset, s.MinSize/minSectionCount)
	current.sentFingerprint = localfs.Fingerprint{}
}

// IsOwnUpload reports whether this engine has made announcement.
func (s *Sender) IsOwnUpload(announcement api.Announcement) bool {
	return strings.HasPrefix(announcement.UploadID, s.IDPrefix)
}

// RecordUnfinishedFile takes a file that could not be hashed because it is being written.
func (s *Sender) RecordUnfinishedFile(node *tree.Node) {
	if current := s.openStream(node, maxEarlyStreamCount); current != nil && (current.dueTime.IsZero() || current.sentFingerprint == localfs.Fingerprint{}) {
		current.dueTime = s.Now()
	}
}

// PrepareHash returns the stream for a hash job of node, or nil. A new file is streamed while a slow disk is still being read.
func (s *Sender) PrepareHash(node *tree.Node) *transfer.Stream {
	current := s.findStream(node.Fingerprint.Identity)
	if current == nil && node.Local != nil && node.Local.Size >= s.MinSize && s.MinSize > 0 && s.Trees.FindRemoteCounterpart(node) == nil {
		if current = s.openStream(node, maxEarlyStreamCount); current != nil {
			current.dueTime = s.Now().Add(slowHashDuration)
		}
	}
	if current == nil {
		return nil
	}
	return current.Stream
}

// PrepareUpload returns the stream for an upload job of node, or nil.
func (s *Sender) PrepareUpload(node *tree.Node) *transfer.Stream {
	current := s.openStream(node, maxStreamCount)
	if current == nil || !current.isPresent() {
		return nil
	}
	s.updatePath(current)
	return current.Stream
}

// FinishUpload takes the result of PrepareUpload once that job has succeeded.
func (s *Sender) FinishUpload(finished *transfer.Stream) {
	s.streams = slices.DeleteFunc(s.streams, func(other *stream) bool { return other.Stream == finished })
}

// updatePath names the file relative to its nearest directory that the server has.
func (s *Sender) updatePath(current *stream) {
	parent, relativePath := current.node.Local.Parent, current.node.Local.Name
	for parent.ID != tree.RootID && parent.Remote == nil {
		parent, relativePath = parent.Local.Parent, parent.Local.Name+"/"+relativePath
	}
	current.SetPath(parent.FileID, relativePath)
}

// RunStep follows the scans of each step. It starts and ends jobs, and returns the time until it must run again. Without isActive it sends nothing.
func (s *Sender) RunStep(ctx context.Context, isActive bool, idleTime time.Duration) time.Duration {
	s.streams = slices.DeleteFunc(s.streams, func(current *stream) bool { return s.endObsoleteStream(ctx, current) })
	for _, current := range s.streams {
		if !current.isPresent() {
			continue
		}
		node, now := current.node, s.Now()
		if start, _ := current.GetNextSection(); node.Local.Size < start && start > current.firstOffset {
			s.abandonStream(ctx, current)
			current.firstOffset, current.restartCount = 0, current.restartCount+1
			s.resetStream(current)
		}
		_, end := current.GetNextSection()
		hasWork := node.NeedsHash() && !current.dueTime.IsZero() && node.Local.Size >= end && node.Fingerprint != current.sentFingerprint
		switch {
		case current.cancel != nil:
			if !isActive || !s.maySend(ctx, current) {
				current.cancel()
			} else if !node.NeedsHash() {
				current.SetStopped(true)
			}
		case !hasWork || !isActive || s.sendingCount >= maxSendingCount:
		case now.Before(current.dueTime):
			idleTime = min(idleTime, current.dueTime.Sub(now))
		case s.maySend(ctx, current):
			s.startRound(ctx, current)
		}
	}
	return idleTime
}

// endObsoleteStream reports whether the file of current is gone, or needs no upload.
func (s *Sender) endObsoleteStream(ctx context.Context, current *stream) bool {
	if node := current.node; current.isPresent() {
		if current.departureTime = (time.Time{}); node.NeedsHash() || node.Local.DiffersFrom(node.Synced) {
			return false
		}
	} else {
		if current.departureTime.IsZero() {
			current.departureTime = s.Now()
		}
		if current.cancel != nil {
			current.cancel()
		}
		if s.Now().Sub(current.departureTime) < renameTimeout {
			return false
		}
	}
	s.abandonStream(ctx, current)
	return true
}

func (s *Sender) abandonStream(ctx context.Context, current *stream) {
	if current.cancel != nil {
		current.cancel()
	}
	abandoned := current.Stream
	s.RunJob(func() { s.Transfers.AbandonStream(ctx, abandoned) }, func() {})
}

// maySend reports whether the bytes of current would be uploaded if its file were closed now.
func (s *Sender) maySend(ctx context.Context, current *stream) bool {
	node := current.node
	return s.Transfers.Chunking.Chunker == block.Fixed && current.restartCount <= maxRestartCount && s.State.Locks.CheckWritable(node.FileID) == nil &&
		!s.Scanner.IsIgnored(node.GetPath(tree.Local), false) && !s.Holds.MayHoldUpload(node) && s.Rules.CheckUploadable(ctx, []*tree.Node{node}) == nil
}

func (s *Sender) startRound(ctx context.Context, current *stream) {
	ctx, cancel := context.WithCancel(flow.WithTransferSize(ctx, s.Sequences.GetSize(tree.Local, current.node))) // As for the file's upload.
	current.cancel, current.sentFingerprint = cancel, current.node.Fingerprint
	s.sendingCount++
	s.updatePath(current)
	current.SetStopped(false)
	sent, path := current.Stream, current.node.GetPath(tree.Local)
	var err error
	s.RunJob(func() { err = s.Transfers.SendSections(ctx, sent, path) }, func() {
		s.sendingCount--
		current.cancel, current.dueTime = nil, s.Now().Add(roundInterval)
		if err != nil || ctx.Err() != nil {
			current.sentFingerprint = localfs.Fingerprint{Identity: current.identity}
		}
		if err != nil && ctx.Err() == nil {
			current.dueTime = s.Now().Add(retryInterval)
		}
		cancel()
	})
}
