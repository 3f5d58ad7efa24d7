package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/bench/content"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/workload"
)

const (
	// maxFileDraws is the number of draws after which no file counts as eligible.
	maxFileDraws = 8
	// inFlightSeq is the value in member.editedFiles until a save has its outcome.
	inFlightSeq = math.MaxUint64
	// copyPrefix starts the path of a copy, which a journal entry does not otherwise distinguish from an upload.
	copyPrefix = "copy-"
)

// step is the planned change of one file.
type step struct {
	operation workload.Operation
	// base is the edited or copied revision. It is zero for a create.
	base version
	// path is the new path of a create, copy or rename.
	path string
	// body is the content afterwards. The save hashes it if isPut.
	body *body
}

func (s *step) isPut() bool { return s.operation <= workload.Append }

func (s *step) changesBase() bool {
	return s.operation != workload.Create && s.operation != workload.Copy
}

// planSave draws the steps of a save from the state that m has received.
func (m *member) planSave(random *rand.Rand, fileCount int, sampleOperation func(*rand.Rand) workload.Operation) []step {
	m.namespace.mutex.Lock()
	defer m.namespace.mutex.Unlock()
	steps := make([]step, 0, fileCount)
	for range fileCount {
		next := step{operation: sampleOperation(random)}
		if next.operation != workload.Create {
			if next.base = m.chooseFileLocked(random, steps); next.base.body == nil {
				next.operation = workload.Create
			}
		}
		if next.changesBase() {
			m.editedFiles[next.base.fileID] = inFlightSeq
		}
		if !next.changesBase() || next.operation == workload.Rename {
			m.namespace.nameCount++
			prefix := "file-"
			if next.operation == workload.Copy {
				prefix = copyPrefix
			}
			next.path = prefix + strconv.Itoa(m.namespace.nameCount) + ".bin"
		}
		if next.body = next.base.body; next.isPut() {
			next.body = &body{content: m.namespace.planContent(random, &next)}
		}
		steps = append(steps, next)
	}
	return steps
}

// chooseFileLocked returns a file that m knows, has no outstanding change to, and does not use in steps.
func (m *member) chooseFileLocked(random *rand.Rand, steps []step) version {
	files, cursor := m.namespace.liveFiles, m.getCursor()
	for draw := 0; draw < maxFileDraws && len(files) > 0; draw++ {
		candidate := files[workload.SampleZipf(random, len(files), m.namespace.group.FileZipf)]
		isUsed := slices.ContainsFunc(steps, func(other step) bool { return other.base.fileID == candidate.id })
		if known := candidate.findVersion(cursor); known.body != nil && m.editedFiles[candidate.id] <= cursor && !isUsed {
			return known
		}
	}
	return version{}
}

// releaseFiles makes the files of steps eligible again once m has received seq, which is 0 after a refusal.
func (m *member) releaseFiles(steps []step, seq api.Seq) {
	m.namespace.mutex.Lock()
	defer m.namespace.mutex.Unlock()
	for index := range steps {
		if steps[index].changesBase() {
			m.editedFiles[steps[index].base.fileID] = seq
		}
	}
}

// planContent takes content seeds from the global source, so that a repeated
// run on the same cluster is not deduplicated.
func (n *namespace) planContent(random *rand.Rand, planned *step) content.Content {
	if planned.operation == workload.Create || planned.operation == workload.Overwrite {
		fresh := content.New(rand.Uint64(), n.group.SampleFileSize(random))
		if fraction := n.generator.options.DuplicateFraction; fraction > 0 && random.Float64() < fraction {
			if duplicate, ok := n.generator.recent.contents.sampleItem(); ok {
				return duplicate
			}
		}
		return fresh
	}
	base, edit := planned.base.body.content, content.New(rand.Uint64(), n.group.SampleEditSize(random))
	switch planned.operation {
	case workload.EditInPlace:
		return base.Splice(random.Int64N(max(base.Size()-edit.Size(), 0)+1), edit.Size(), edit)
	case workload.Insert:
		return base.Splice(random.Int64N(base.Size()+1), 0, edit)
	default:
		return base.Splice(base.Size(), 0, edit)
	}
}

// buildOperation returns the request for s, without the blocks of a put.
func (s *step) buildOperation(modifiedTime time.Time) api.Operation {
	operation := api.Operation{Path: s.path}
	if s.changesBase() {
		operation = api.Operation{FileID: s.base.fileID, BaseRevision: s.base.seq}
	}
	switch s.operation {
	case workload.Copy:
		operation.Op, operation.Source, operation.SourceRevision = api.OpCopy, s.base.path, s.base.seq
	case workload.Rename:
		operation.Op, operation.Destination = api.OpMove, s.path
	case workload.Delete:
		operation.Op = api.OpDelete
	default:
		operation.Op, operation.ModifiedTime = api.OpPut, modifiedTime
	}
	return operation
}

// buildExpectation returns the change that s must produce in the journal.
func (s *step) buildExpectation(modifiedTime time.Time) history.Operation {
	expected := history.Operation{Op: api.ChangeCreate, Path: s.path, ContentID: s.body.id}
	if s.changesBase() {
		expected.Op, expected.FileID, expected.Base = api.ChangeUpdate, s.base.fileID, s.base.seq
	}
	switch {
	case s.isPut():
		expected.ModifiedUnixNano = modifiedTime.UnixNano()
	case s.operation == workload.Rename:
		expected.Op = api.ChangeMove
	case s.operation == workload.Delete:
		expected.Op = api.ChangeDelete
	}
	return expected
}

func sumPutBytes(steps []step) int64 {
	byteCount := int64(0)
	for index := range steps {
		if steps[index].isPut() {
			byteCount += steps[index].body.content.Size()
		}
	}
	return byteCount
}
