package simulation

import (
	"bytes"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessera-drive/tessera/internal/raft/archive"
	"github.com/tessera-drive/tessera/internal/raft/group"
	"github.com/tessera-drive/tessera/internal/raft/replicapb"
)

const (
	archiveDirectory   = "/archive"
	snapshotChunkBytes = 150
	// maxSnapshotRetries is the number of consecutive failures after which a transfer ends.
	maxSnapshotRetries = 3
)

// FlushState can be interrupted by a crash between its steps.
func (p *process) FlushState(pages []*replicapb.LogRecord, holds archive.Holds, done func()) {
	p.coverage["log truncations"]++
	p.post(5*p.diskDelay, func() {
		requireNoError(p.store.Flush())
		p.post(p.diskDelay, func() {
			p.archive.Append(pages)
			p.archive.Trim(p.retentionBytes, holds)
			p.post(0, done)
		})
	})
}

func (p *process) ReadArchive(id group.ID, replicaID, afterIndex uint64, done func(*replicapb.LogRecord)) {
	p.post(p.diskDelay, func() {
		record := p.archive.ReadPage(id, replicaID, afterIndex)
		if record != nil {
			p.coverage["archive reads"]++
		}
		p.post(0, func() { done(record) })
	})
}

// FetchSnapshot moves one chunk at a time, while the source goes on applying, restarts or loses its view.
func (p *process) FetchSnapshot(id group.ID, source group.Peer, onOpen, done func(*replicapb.AppliedState)) {
	receiver := p.store.NewSnapshotReceiver(id, p.random.Uint64())
	finish := func() {
		applied, err := receiver.Finish()
		requireNoError(err)
		if applied != nil {
			p.coverage["snapshots while "+string(p.statuses[id].Role)]++
		}
		p.post(10*p.networkDelay, func() { done(applied) })
	}
	var copyChunk func(failureCount int)
	copyChunk = func(failureCount int) {
		sender := p.resolveAddress(source.Address)
		if sender == nil || sender.process == nil || p.getLinkAction(sender, p.node, nil) != deliver || p.drawEvent(p.anomalyRate) {
			if receiver.GetView() == nil || failureCount == maxSnapshotRetries {
				finish()
			} else {
				p.post(20*p.networkDelay, func() { copyChunk(failureCount + 1) })
			}
			return
		}
		if failureCount > 0 && p.drawEvent(0.5) {
			sender.process.snapshots.CloseIdleViews()
			sender.process.snapshots.CloseIdleViews()
		}
		chunk, err := sender.process.snapshots.ReadChunk(receiver.BuildRequest())
		isFirst := receiver.GetView() == nil
		if err != nil {
			if !isFirst {
				p.coverage["expired snapshot views"]++
			}
			finish()
			return
		}
		requireNoError(receiver.AddChunk(chunk))
		if isFirst {
			onOpen(receiver.GetView())
		}
		if failureCount > 0 {
			p.coverage["resumed snapshots"]++
		}
		if receiver.IsComplete() {
			finish()
		} else {
			p.schedule(p.node.snapshotChunkDelay+p.drawDelay(p.networkDelay), func() { p.runEvent(func() { copyChunk(0) }) })
		}
	}
	p.post(p.networkDelay, func() { copyChunk(0) })
}

func (p *process) DiscardSnapshot(keyspace uint32) { requireNoError(p.store.DiscardSnapshot(keyspace)) }

// damageArchive alters one byte in some of the newest segments of every node. It does not count toward the fault budget.
func (s *simulation) damageArchive() {
	const maxSegmentCount = 8
	for _, member := range s.nodes {
		names, _ := member.disk.List(archiveDirectory) // an empty disk has no archive
		slices.Sort(names)
		for _, name := range names[max(0, len(names)-maxSegmentCount):] {
			if s.drawEvent(0.3) {
				s.coverage["damaged archives"]++
				s.damageFile(member.disk.MemFS, archiveDirectory+"/"+name)
			}
		}
	}
}

// damageFile prefers the last digit of a command, which leaves the entry decodable.
func (s *simulation) damageFile(filesystem vfs.FS, path string) {
	file, err := filesystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(err)
	defer file.Close()
	content, err := io.ReadAll(file)
	requireNoError(err)
	offset := s.random.IntN(len(content))
	if start := bytes.IndexAny(content[offset:], "0123456789"); start >= 0 && s.drawEvent(0.8) {
		offset += start
	}
	_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
	requireNoError(err)
	requireNoError(file.Sync())
}
