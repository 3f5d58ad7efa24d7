package load

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bench/content"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

// namespace is the model that all devices of a namespace share. It is
// versioned by seq, so the state of a device is only its cursor, and an entry
// is decoded once however many devices receive it.
type namespace struct {
	workload.Namespace
	generator *Generator
	group     *workload.Group
	members   []*member // Writers first.
	id        api.NamespaceID
	historyID string
	// storedEntryCount is the length of the stored journal after the load, which every member must reach.
	storedEntryCount int

	// journal is append-only. Writers hold mutex; readers need no lock.
	journal atomic.Pointer[[]*entry]

	mutex        sync.Mutex
	files        map[api.FileID]*file
	liveFiles    []*file // In order of popularity.
	deletedFiles []*file // Not yet purged, oldest first.
	bodies       map[block.Hash]*body
	nameCount    int
	history      history.History
	// earlyAcknowledgements holds the acknowledgement time of entries that no device has received yet.
	earlyAcknowledgements map[api.Seq]time.Duration
}

// entry is a journal entry as its first recipient saw it.
type entry struct {
	encoded []byte
	// acknowledgedAt is a readClock value, or 0 until the author has the acknowledgement.
	acknowledgedAt atomic.Int64
	// firstDeliveryAt is the readClock value at which any device first received the entry.
	firstDeliveryAt time.Duration
	decoded         api.JournalEntry
}

// body is file content with its locally computed block list.
type body struct {
	content content.Content
	blocks  block.List
	id      block.Hash
}

type file struct {
	id        api.FileID
	liveIndex int // In namespace.liveFiles, or -1.
	versions  []version
	// isPurged is set before a purge is sent.
	isPurged bool
}

// version is one revision of a file. body is nil after a deletion.
type version struct {
	fileID api.FileID
	seq    api.Seq
	path   string
	body   *body
}

func newNamespace(generator *Generator, assignment workload.Namespace) *namespace {
	n := &namespace{
		Namespace:             assignment,
		generator:             generator,
		group:                 &generator.options.Workload.Groups[assignment.GroupIndex],
		files:                 map[api.FileID]*file{},
		bodies:                map[block.Hash]*body{},
		earlyAcknowledgements: map[api.Seq]time.Duration{},
	}
	n.journal.Store(new([]*entry))
	return n
}

func (n *namespace) recordViolation(promise history.Promise, format string, arguments ...any) {
	n.generator.recorder.recordViolation(n.group.Name, history.NewViolation(promise,
		"%s: namespace %s: %s", time.Now().Format(time.StampMilli), n.id, fmt.Sprintf(format, arguments...)))
}

// resolveFrames returns the entry for each of frames, which must be
// consecutive, and checks that every device receives the same entries.
func (n *namespace) resolveFrames(frames []wire.EntryFrame) ([]*entry, error) {
	first, last := int(frames[0].Seq), int(frames[len(frames)-1].Seq)
	if len(*n.journal.Load()) < last {
		if err := n.appendFrames(frames); err != nil {
			return nil, err
		}
	}
	entries := (*n.journal.Load())[first-1 : last]
	for index, known := range entries {
		if bytes.Equal(known.encoded, frames[index].Encoded) {
			continue
		}
		decoded, err := wire.DecodeEntry(frames[index].Encoded)
		if err != nil {
			return nil, err
		}
		if !history.AreEntriesEqual(&known.decoded, &decoded, n.isPurged) {
			n.recordViolation(history.TotalOrder, "one device received %s and another %s",
				history.DescribeEntry(&known.decoded), history.DescribeEntry(&decoded))
		}
	}
	return entries, nil
}

func (n *namespace) appendFrames(frames []wire.EntryFrame) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	journal := *n.journal.Load()
	for _, frame := range frames {
		if int(frame.Seq) <= len(journal) {
			continue
		}
		decoded, err := wire.DecodeEntry(frame.Encoded)
		if err != nil {
			return err
		}
		if int(decoded.Seq) != len(journal)+1 {
			return fmt.Errorf("frame %d holds seq %d, expected %d", frame.Seq, decoded.Seq, len(journal)+1)
		}
		added := &entry{encoded: bytes.Clone(frame.Encoded), firstDeliveryAt: readClock(), decoded: decoded}
		added.acknowledgedAt.Store(int64(n.earlyAcknowledgements[frame.Seq]))
		delete(n.earlyAcknowledgements, frame.Seq)
		if n.IsRemote {
			added.acknowledgedAt.Store(int64(n.generator.options.Split.getEarliestAcknowledgement(added)))
		}
		for index := range decoded.Changes {
			n.applyChangeLocked(decoded.Seq, &decoded.Changes[index])
		}
		journal = append(journal, added)
	}
	n.journal.Store(&journal)
	return nil
}

func hasContent(change *api.Change) bool {
	return change.Op == api.ChangeCreate || change.Op == api.ChangeUpdate || change.Op == api.ChangeMove
}

func (n *namespace) applyChangeLocked(seq api.Seq, change *api.Change) {
	target := n.files[change.FileID]
	if target == nil {
		target = &file{id: change.FileID, liveIndex: len(n.liveFiles)}
		n.files[change.FileID], n.liveFiles = target, append(n.liveFiles, target)
	}
	next := version{fileID: change.FileID, seq: seq, path: change.Path}
	if hasContent(change) {
		next.body = n.bodies[change.ContentID]
	} else if target.liveIndex >= 0 {
		last := n.liveFiles[len(n.liveFiles)-1]
		n.liveFiles[target.liveIndex], last.liveIndex = last, target.liveIndex
		n.liveFiles, n.deletedFiles = n.liveFiles[:len(n.liveFiles)-1], append(n.deletedFiles, target)
		target.liveIndex = -1
	}
	target.versions = append(target.versions, next)
}

// findVersion returns the state of f as a device at cursor knows it.
func (f *file) findVersion(cursor api.Seq) version {
	for _, candidate := range slices.Backward(f.versions) {
		if candidate.seq <= cursor {
			return candidate
		}
	}
	return version{}
}

func (n *namespace) isPurged(fileID api.FileID) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.files[fileID] != nil && n.files[fileID].isPurged
}

func (n *namespace) addBody(added *body) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.bodies[added.id] = added
}

func (n *namespace) findBody(contentID block.Hash) *body {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.bodies[contentID]
}

// recordCommit adds a finished commit to the history, and starts the P7 interval of an acknowledged one.
func (n *namespace) recordCommit(commit *history.Commit) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.history.Commits = append(n.history.Commits, commit)
	if commit.Seq == 0 {
		return
	}
	if journal := *n.journal.Load(); int(commit.Seq) <= len(journal) {
		journal[commit.Seq-1].acknowledgedAt.Store(int64(commit.End))
	} else {
		n.earlyAcknowledgements[commit.Seq] = commit.End
	}
}
