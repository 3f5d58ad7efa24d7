package syncsim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSecondStaleBufferIsMarkedWhateverWasObserved(t *testing.T) {
	runSaveVariants(t, func(t *testing.T, w *world, filePath string, save func(string)) {
		w.devices[0].editFile(filePath, formatDocument("0 a ana c d e f"))
		w.requireConvergence()
		merged, stale := formatDocument("0 a ana c d ben f"), formatDocument("second a b c d e f")
		w.devices[1].editFile(filePath, merged)
		w.requireConvergence()
		save(stale)
		w.requireAnnouncedSave(merged, stale)
	})
}

// runSteps syncs after each of steps, which are "USER OPERATION ARGUMENTS". The last argument of "write" has the lines, separated by "+".
func (w *world) runSteps(steps string) {
	for step := range strings.SplitSeq(steps, ", ") {
		fields := strings.Fields(step)
		switch current := w.devices[slices.Index(userNames, fields[0])]; fields[1] {
		case "write":
			current.writeFile(fields[2], formatDocument(strings.ReplaceAll(fields[3], "+", " ")))
		case "move":
			current.moveEntry(fields[2], fields[3])
		case "remove":
			current.removeEntry(fields[2])
		case "restart":
			current.editWhileStopped(func() {})
		case "wait":
			current.editWhileStopped(func() { w.runFor(time.Hour) })
		case "resolve":
			w.commitDirectly(w.observer.(connection).server, w.listMarks()[0].NewEndOperation(w.getSeq()))
		default:
			w.t.Fatalf("step %q has an unknown operation", step)
		}
		w.requireConvergence()
	}
}

// runStepVariants requires the number of marks that each sequence of steps maps to. Each mark must offer the line "x".
func runStepVariants(t *testing.T, expectedCounts map[string]int) {
	for steps, expectedCount := range expectedCounts {
		t.Run(strings.ReplaceAll(steps, "/", "_"), func(t *testing.T) {
			t.Parallel()
			requireMarkCount(t, steps, expectedCount)
		})
	}
}

func requireMarkCount(t *testing.T, steps string, expectedCount int) {
	w, _ := newPollingWorld(t)
	w.startWithFiles(snapshot{"other": "r1"})
	w.runSteps(steps)
	require.Empty(t, w.listConflicts())
	require.Len(t, w.listMarks(), expectedCount)
	for _, data := range w.readSupersededData() {
		require.Contains(t, data, formatDocument("x"))
	}
}

const (
	revisionSteps = "ana write cut a+b+c+d+e+f, ana write cut a+x+c+d+e+f, "
	handoverSteps = revisionSteps + "ben write cut a+x+c+y+e+f, "
)

func TestLaterSaveIsMarkedOnlyIfItDropsTheHandoverWithoutDescent(t *testing.T) {
	const markedSteps = "ana write cut a+b+c+d+e+f, ana write cut a+x+c+d+e+v, ben write cut a+x+c+d+e+y, ben resolve, "
	runStepVariants(t, map[string]int{
		handoverSteps + "ben write cut a+b+c+d+e+z":                                                   1,
		handoverSteps + "ben write cut a+z+c+d+e+f":                                                   1,
		handoverSteps + "ben write cut a+b+c+y+e+z":                                                   1,
		handoverSteps + "ben write cut a+b+c+d+e+z, ben write cut z+b+c+d+e+z":                        1,
		handoverSteps + "ben write cut w+x+c+y+e+f, ben restart, ben wait, ben write cut a+b+c+d+e+z": 1,
		handoverSteps + "ben move cut final, ben write final a+b+c+d+e+z":                             1,
		handoverSteps + "ben remove cut, ben write cut a+b+c+d+e+z":                                   1,
		handoverSteps + "ben remove cut, ben write cut w+x+c+y+e+f, ben write cut a+b+c+d+e+z":        1,
		handoverSteps + "ben move cut old, ben write cut a+b+c+d+e+z, ben remove old":                 1,
		markedSteps + "ben write cut z+b+c+d+e+f":                                                     1,
		markedSteps + "ben write cut z+x+c+d+e+y":                                                     0,
		handoverSteps + "ben write cut a+z+c+y+e+f":                                                   0,
		handoverSteps + "ben write cut a+c+y+e+f":                                                     0,
		handoverSteps + "ben write cut a+x+c+d+e+z":                                                   0,
		handoverSteps + "ben move cut old, ben write cut w+x+c+y+e+f, ben remove old":                 0,
		handoverSteps + "ana write cut a+b+c+y+e+f, ben write cut a+b+c+y+e+z":                        0,
		"ben write cut a+b+c+d, ben write cut a+x+c+d, ben write cut a+x+c+y, ben write cut z+b+c+d":  0,
		"ben write cut a+b+c+d, ben write cut a+x+c+d, ben remove cut, ben wait, ben write cut a+b+z": 0,
	})
}

func TestSecondBufferIsMarkedAlthoughTheLastRevisionsCancelOut(t *testing.T) {
	runStepVariants(t, map[string]int{
		handoverSteps + "ana write cut a+x+c+y+e+f+n, ana write cut a+x+c+y+e+f, ben write cut w+a+x+c+y+e+f, ben write cut a+b+c+d+z+f": 1,
		"ana write cut a+b+c+d+e, ana write cut a+x+c+d+e, ana write cut a+x+c+n+d+e, ana write cut a+x+c+d+e, ana write cut a+x+c+d+e+m, " +
			"ana write cut a+x+c+d+e, ben write cut y+a+x+c+d+e, ben write cut a+x+c+n+d+e": 1,
	})
}

func TestStaleSaveIsMarkedHoweverLongAfterTheDeletion(t *testing.T) {
	runStepVariants(t, map[string]int{
		revisionSteps + "ben remove cut, ben wait, ben write cut a+b+c+y+e+f":                         1,
		revisionSteps + "ben remove cut, ben wait, ben write cut a+x+c+y+e+f":                         0,
		revisionSteps + "ben move cut old, ben wait, ben write cut a+b+c+y+e+f, ben remove old":       1,
		"ana write p.key/1 a, ana write p.key/1 x, ben remove p.key, ben wait, ben write p.key/2 a+y": 1,
	})
}

func TestStaleSaveUnderAnotherNameIsMarkedOnceTheOriginalIsDeleted(t *testing.T) {
	const packageSteps = "ana write 1.key/index a+b+c+d+e+f, ana write 1.key/index a+x+c+d+e+f, "
	runStepVariants(t, map[string]int{
		revisionSteps + "ben write v2 a+b+c+y+e+f, ben restart, ben remove cut":              1,
		revisionSteps + "ben remove cut, ben wait, ben write v2 a+b+c+y+e+f":                 1,
		revisionSteps + "ben remove cut, ben write notes n, ben write job/v2 a+y+c+d+e+f":    1,
		revisionSteps + "ben write v2.part a+b+c+y+e+f, ben move v2.part v2, ben remove cut": 1,
		handoverSteps + "ben write v2 a+b+c+d+e+z, ben remove cut":                           1,
		packageSteps + "ben write 2.key/index a+b+c+y+e+f, ben remove 1.key":                 1,
		packageSteps + "ben remove 1.key, ben write 2.key/index a+b+c+y+e+f":                 1,
		revisionSteps + "ben write v2 a+b+c+y+e+f":                                           0,
		revisionSteps + "ben write v2 a+x+c+y+e+f, ben write v3 a+b+c+y+e+f, ben remove cut": 0,
		revisionSteps + "ben remove cut, ben write v2 a+x+c+y+e+f, ben write v3 a+b+c+y+e+f": 0,
		revisionSteps + "ben write notes n, ben remove cut, ben write tasks t":               0,
		"ben write cut a+b+c+d, ben write cut a+x+c+d, ben write v2 a+b+c+y, ben remove cut": 0,
	})
}

func TestSaveUnderAnotherNameAndDeletionInOneScanAreMarked(t *testing.T) {
	for _, fileCount := range []int{1, 3, 20} {
		w, _ := newPollingWorld(t)
		ana, ben := w.startWithFiles(snapshot{"other": "r1"})
		writeDocuments := func(current *device, prefix, lines string) {
			for index := range fileCount {
				current.writeFile(fmt.Sprint(prefix, index), formatDocument(strings.ReplaceAll(lines, "#", fmt.Sprint(index))))
			}
		}
		for _, lines := range []string{"a# b# c# d# e#", "a# x# c# d# e#"} {
			writeDocuments(ana, "old/", lines)
			w.requireConvergence()
		}
		ben.editWhileStopped(func() { writeDocuments(ben, "new", "a# b# c# y# e#"); ben.removeEntry("old") })
		require.Len(t, w.requireConvergence(), 1+fileCount)
		require.Len(t, w.listMarks(), fileCount)
	}
}

func TestStaleSaveIsPairedWithItsOriginalWhateverItsTypeAndDistance(t *testing.T) {
	var creationSteps, revisedSteps, deletionSteps string
	for index := range 12 {
		creationSteps += fmt.Sprintf("ben write notes%d n%[1]d, ", index)
		revisedSteps += fmt.Sprintf("ana write old%d o%[1]d, ana write old%[1]d o%[1]d+p%[1]d, ", index)
		deletionSteps += fmt.Sprintf("ben remove old%d, ", index)
	}
	runStepVariants(t, map[string]int{
		revisionSteps + "ben write v2.md a+b+c+y+e+f, ben remove cut":                                                                    1,
		revisionSteps + "ben remove cut, ben restart, ben write v2.md a+b+c+y+e+f":                                                       1,
		revisionSteps + "ben write p.key/index a+b+c+y+e+f, ben remove cut":                                                              1,
		revisionSteps + "ben write v2.md a+x+c+y+e+f, ben remove cut":                                                                    0,
		revisionSteps + "ben write v2.md a+b+c+y+e+f, ben write v2.md a+x+c+y+e+f, ben remove cut":                                       0,
		"ana write cut a+b+c+d+e+f, ben write v2.md a+b+c+y+e+f, ana write cut a+x+c+d+e+f, ben write v2.md z+b+c+y+e+f, ben remove cut": 1,
		"ana write v2.md a+b+c+d+e+g, " + revisionSteps + "ben write v2.md a+b+c+y+e+g, ben remove cut":                                  0,
	})
	for name, steps := range map[string]string{
		"creations before the deletion": revisionSteps + "ben write v2 a+b+c+y+e+f, " + creationSteps + "ben remove cut",
		"creations after the deletion":  revisionSteps + "ben remove cut, " + creationSteps + "ben write v2 a+b+c+y+e+f",
		"later deletions":               revisionSteps + revisedSteps + "ben remove cut, " + deletionSteps + "ben write v2 a+b+c+y+e+f",
		"earlier deletions":             revisionSteps + revisedSteps + "ben write v2 a+b+c+y+e+f, " + deletionSteps + "ben remove cut",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireMarkCount(t, steps, 1)
		})
	}
}

func TestBufferOfAnyIntermediateVersionIsAnnounced(t *testing.T) {
	for _, laterCount := range []int{10, 70} {
		for _, isStale := range []bool{true, false} {
			w, _ := newPollingWorld(t)
			ana, ben := w.startWithFiles(snapshot{"cut": formatDocument("a b c d e")})
			lines := []string{"a b note c d e"}
			for index := range laterCount {
				lines = append(lines, fmt.Sprintf("a b c d e%d", index))
			}
			for _, revision := range append(lines, "a b c d e") {
				ana.writeFile("cut", formatDocument(revision))
				w.requireConvergence()
			}
			ben.writeFile("cut", formatDocument(map[bool]string{true: "y a b note c d e", false: "y a b c d e"}[isStale]))
			w.requireConvergence()
			require.Equal(t, isStale || laterCount > 64, len(w.listConflictsAndMarks()) == 1, "laterCount %d, isStale %t", laterCount, isStale)
		}
	}
}
