package load

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/bench/content"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/report"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

// liveContentFraction is the share of committed content that becomes a source
// of duplicates. It is small so that most sources are garbage, which races with GC.
const liveContentFraction = 0.01

// ring keeps the most recently added items. It is safe for concurrent use.
type ring[T any] struct {
	mutex sync.Mutex
	items [32]T
	count int
}

func (r *ring[T]) addItem(item T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.items[r.count%len(r.items)] = item
	r.count++
}

func (r *ring[T]) sampleItem() (item T, ok bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.count == 0 {
		return item, false
	}
	return r.items[rand.IntN(min(r.count, len(r.items)))], true
}

type fileLocation struct {
	namespace *namespace
	fileID    api.FileID
}

// recentActivity directs reads, purges and duplicates at data that is changing, where races occur.
type recentActivity struct {
	contents ring[content.Content]
	files    ring[fileLocation]
}

func (g *Generator) observeAcknowledgement(space *namespace, steps []step, result api.CommitResult) {
	if g.options.OnAcknowledged != nil {
		for _, committed := range steps {
			if committed.operation != workload.Delete {
				g.options.OnAcknowledged(committed.body.blocks)
			}
		}
	}
	if g.options.ReadsPerSecond+g.options.PurgesPerSecond > 0 && len(result.Files) > 0 {
		g.recent.files.addItem(fileLocation{space, result.Files[0].FileID})
	}
	if g.options.DuplicateFraction > 0 && rand.Float64() < liveContentFraction {
		g.recent.contents.addItem(steps[0].body.content)
	}
}

// readCurrentRevision adds a read of a recently changed file to the history.
func (g *Generator) readCurrentRevision(ctx context.Context) {
	target, ok := g.recent.files.sampleItem()
	if !ok {
		return
	}
	space := target.namespace
	reader := space.members[rand.IntN(len(space.members))]
	read := history.Read{FileID: target.fileID, Start: readClock()}
	err := reader.runRequest(ctx, 0, false, func(ctx context.Context) error {
		info, err := reader.client.Stat(ctx, space.id, client.Query{FileID: target.fileID})
		read.Revision = info.Revision
		return err
	})
	read.End = readClock()
	if code := api.GetCode(err); err != nil && code != api.CodeNotFound && code != api.CodePurged {
		g.recordRequestError("stat", read.Start, err)
		return
	}
	space.mutex.Lock()
	defer space.mutex.Unlock()
	space.history.Reads = append(space.history.Reads, read)
}

// takePurgeCandidate marks the oldest deleted file as purged and returns its
// last version with content. Every device must have received the deletion, so
// that the recorded journal holds no tombstones.
func (n *namespace) takePurgeCandidate() version {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.deletedFiles) == 0 {
		return version{}
	}
	candidate := n.deletedFiles[0]
	deletion := candidate.versions[len(candidate.versions)-1].seq
	if slices.ContainsFunc(n.members, func(joined *member) bool { return joined.getCursor() < deletion }) {
		return version{}
	}
	candidate.isPurged, n.deletedFiles = true, n.deletedFiles[1:]
	return candidate.findVersion(deletion - 1)
}

func (g *Generator) purgeDeletedFile(ctx context.Context) {
	target, ok := g.recent.files.sampleItem()
	if !ok {
		return
	}
	last := target.namespace.takePurgeCandidate()
	if last.body == nil {
		return
	}
	g.recent.contents.addItem(last.body.content)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	commit := &history.Commit{
		Device: g.identity.Device, Operations: []history.Operation{{Op: api.ChangePurge, FileID: last.fileID}}, Start: readClock(),
	}
	result, err := g.administrator.Purge(ctx, target.namespace.id, last.path)
	if commit.End = readClock(); err == nil {
		commit.Outcome, commit.Seq = history.Acknowledged, result.Revision
		g.recorder.updateResult(func(result *report.Result) { result.PurgeCount++ })
	} else {
		g.recordRequestError("purge", commit.Start, err)
	}
	target.namespace.recordCommit(commit)
}
