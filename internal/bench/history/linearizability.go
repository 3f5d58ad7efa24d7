package history

import (
	"math"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/tessera-drive/tessera/api"
)

// linearizabilityTimeout bounds the search for one file. Exceeding it is reported as a violation.
const linearizabilityTimeout = time.Minute

// registerStep is a request and its response on a register that holds a
// file's current revision, or 0 while the file does not exist. A read is a
// step with before == after.
type registerStep struct {
	before, after api.Seq
}

var registerModel = porcupine.Model{
	Init: func() any { return api.Seq(0) },
	Step: func(state, input, _ any) (bool, any) {
		step := input.(registerStep)
		return state.(api.Seq) == step.before, step.after
	},
}

type fileRevision struct {
	fileID   api.FileID
	revision api.Seq
}

// reduceReads keeps, for each revision, the read that ended first and the one
// that started last. A revision is current for one contiguous interval, so every
// other read overlaps that interval if these two do. Without the reduction, n
// concurrent reads after an outage cost porcupine 2^n states. Revision 0 is current
// twice, so this requires that each read starts after its file was created.
func reduceReads(reads []Read) []Read {
	var reduced []Read
	indexes := map[fileRevision]int{}
	for _, read := range reads {
		key := fileRevision{read.FileID, read.Revision}
		index, isKnown := indexes[key]
		if !isKnown {
			indexes[key], reduced = len(reduced), append(reduced, read, read)
			continue
		}
		if read.End < reduced[index].End {
			reduced[index] = read
		}
		if read.Start > reduced[index+1].Start {
			reduced[index+1] = read
		}
	}
	return reduced
}

// checkLinearizability checks each file's writes, conflicts and reads. It
// requires that every journal entry has an author.
func (c *checker) checkLinearizability() {
	operations := map[api.FileID][]porcupine.Operation{}
	for _, read := range reduceReads(c.Reads) {
		operations[read.FileID] = append(operations[read.FileID], porcupine.Operation{
			Input: registerStep{read.Revision, read.Revision}, Call: int64(read.Start), Return: int64(read.End),
		})
	}
	successors := map[fileRevision]*Commit{}
	for index, entry := range c.Journal {
		commit, end := c.authors[index], int64(math.MaxInt64)
		if commit.Outcome == Acknowledged {
			end = int64(commit.End)
		}
		for changeIndex, operation := range commit.Operations {
			change := &entry.Changes[changeIndex]
			successors[fileRevision{change.FileID, operation.Base}] = commit
			// Without reads, the base and real-time checks already prove linearizability.
			if operations[change.FileID] != nil {
				step := registerStep{operation.Base, getRevisionAfter(entry.Seq, change)}
				operations[change.FileID] = append(operations[change.FileID],
					porcupine.Operation{Input: step, Call: int64(commit.Start), Return: end})
			}
		}
	}
	c.checkConflicts(successors)
	for fileID, fileOperations := range operations {
		if result := porcupine.CheckOperationsTimeout(registerModel, fileOperations, linearizabilityTimeout); result != porcupine.Ok {
			c.addViolation(TotalOrder, "the linearizability check of %d operations on file %d returned %s",
				len(fileOperations), fileID, result)
		}
	}
}

// checkConflicts requires that each refused base revision was replaced by a
// commit that started before the refusal. Conflicts stay out of the register
// history because n concurrent ones commute, which costs porcupine 2^n states.
func (c *checker) checkConflicts(successors map[fileRevision]*Commit) {
	for _, commit := range c.Commits {
		if commit.Outcome != Conflict {
			continue
		}
		operation := commit.Operations[commit.ConflictIndex]
		if successor := successors[fileRevision{operation.FileID, operation.Base}]; successor == nil || successor.Start > commit.End {
			c.addViolation(BaseCheck, "%+v was refused as a conflict at %v, but its base revision was current", operation, commit.End)
		}
	}
}
