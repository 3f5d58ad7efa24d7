package journal_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestMoveIsRefusedIfADescendantWouldExceedThePathLimits(t *testing.T) {
	for path, destination := range map[string]string{
		"a/" + strings.Repeat("d/", api.MaxPathDepth-2) + "f":                              "b/a",
		"a/" + strings.Repeat(strings.Repeat("d", 255)+"/", 15) + strings.Repeat("f", 254): "ab",
	} {
		f := newFixture(t)
		f.requireRefusal(api.CodeInvalidPath, newPut(path, 0, nil), newMove("a", 0, destination))
		f.mustCommit(newPut(path, 0, nil))
		f.requireRefusal(api.CodeInvalidPath, newMove("a", 1, destination))
		f.mustCommit(newDelete(path, 1), newMove("a", 1, destination))
	}
}

func TestRandomMovesAreRefusedExactlyIfAPathWouldExceedTheLimits(t *testing.T) {
	acceptedCount, refusedCount := 0, 0
	for seed := range uint64(3) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 2))
		seq := f.mustCommit(api.Operation{Op: api.OpMkdir, Path: "a"}, api.Operation{Op: api.OpMkdir, Path: "b"}).Seq
		for step := range 60 {
			files := f.listTree(0, 1000)
			source, parent := pickElement(random, files...), pickElement(random, files...)
			path := fmt.Sprint(step, strings.Repeat("/"+strings.Repeat("d", 255), random.IntN(6)))
			if random.IntN(3) > 0 {
				path = parent.Path + "/" + path
			}
			switch choice := random.IntN(6); {
			case api.ValidatePath(path) != nil || strings.HasPrefix(path, source.Path+"/"):
			case choice == 0:
				seq = f.mustCommit(api.Operation{Op: api.OpMkdir, Path: path}).Seq
			case choice == 1 && source.ParentID != api.RootID:
				seq = f.mustCommit(newDelete(source.Path, seq)).Seq
			default:
				isValid := true
				for _, file := range files {
					if suffix, isBeneath := strings.CutPrefix(file.Path, source.Path+"/"); isBeneath {
						isValid = isValid && api.ValidatePath(path+"/"+suffix) == nil
					}
				}
				if isValid {
					seq, acceptedCount = f.mustCommit(newMove(source.Path, seq, path)).Seq, acceptedCount+1
				} else {
					f.requireRefusal(api.CodeInvalidPath, newMove(source.Path, seq, path))
					refusedCount++
				}
			}
		}
	}
	require.Positive(t, min(acceptedCount, refusedCount))
}

func TestOldPathsCountAgainstTheSizeOfACommit(t *testing.T) {
	f, directory := newFixture(t), strings.Repeat(strings.Repeat("d", 255)+"/", 15)
	var moves []api.Operation
	for commitIndex := range 2 {
		var puts []api.Operation
		for index := range 1100 {
			puts = append(puts, newPut(fmt.Sprint(directory, commitIndex, "-", index), 0, nil))
		}
		for _, half := range [][]api.Operation{puts[:550], puts[550:]} {
			for _, file := range f.mustCommit(half...).Files {
				moves = append(moves, api.Operation{Op: api.OpMove, FileID: file.FileID, BaseRevision: file.Revision, Destination: file.FileID.String()})
			}
		}
	}
	require.Nil(t, f.requireRefusal(api.CodeTooLarge, moves...).OperationIndex)
	f.mustCommit(moves[:1100]...)
}
