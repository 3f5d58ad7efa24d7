package syncsim

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestSavesInSeveralCommitsAnnounceEachSupersededRevision runs without events. Each step is "USER OPERATION ARGUMENTS", and is synced.
// "replace OLD NEW DOCUMENT" removes one file and writes another in one save.
func TestSavesInSeveralCommitsAnnounceEachSupersededRevision(t *testing.T) {
	documents := map[string]string{"first": "a b c d e", "ana": "a ana c d e", "stale": "a b c ben e", "merged": "a ana c ben e"}
	const revisedFile, revisedJob = "ana write cut first, ana write cut ana, ", "ana write job/1 first, ana write job/2 first, ana write job/1 ana, ana write job/2 ana, "
	const revisedPackage = "ana write p.key/1 first, ana write p.key/1 ana, "
	for steps, expectedCount := range map[string]int{
		revisedJob + "ben write new/1 stale, ben write new/2 stale, ben remove job, ben move new job":                  2,
		revisedJob + "ben write new/1 merged, ben write new/2 stale, ben remove job, ben move new job":                 1,
		revisedJob + "ben move job old, ben write job/1 stale, ben write job/2 stale, ben remove old":                  2,
		revisedJob + "ben move job old, ben write job/1 merged, ben write job/2 merged, ben remove old":                0,
		revisedFile + "ben write t/x first, ben move cut t/cut, ben write cut stale, ben remove t":                     1,
		revisedFile + "ben move cut cut1, ben write cut stale, ben move cut1 cut2, ben remove cut2":                    1,
		revisedFile + "ben move cut cut1, ben write cut stale":                                                         0,
		revisedFile + "ben remove cut, ben write cut ana, ben write cut stale":                                         1,
		revisedPackage + "ben remove p.key, ben write p.key stale":                                                     1,
		revisedPackage + "ben remove p.key, ben write p.key/2 stale":                                                   1,
		revisedPackage + "ben move p.key p.old, ben write p.key/2 stale, ben remove p.old":                             1,
		"ana write p.key first, ana write p.key ana, ben remove p.key, ben write p.key/1 stale":                        1,
		"ana write p.key first, ana remove p.key, ana write p.key/1 ana, ben remove p.key, ben write p.key stale":      1,
		"ana write p.key/1 first, ana remove p.key, ana write p.key ana, ben remove p.key, ben write p.key/1 stale":    1,
		"ana write cut first, ben move cut old, ana write cut ana, ben write cut stale":                                1,
		"ana write cut first, ben move cut old, ana write cut ana, ben write cut merged":                               0,
		"ana write cut first, ben remove cut, ben write cut stale, ben write cut first":                                0,
		"ben write cut first, ben write t stale, ben remove cut, ben move t cut, ben write cut ana":                    0,
		"ana write p.key/1 first, ana write p.key/2 first, ana remove p.key/2, ben write p.key/2 first":                1,
		"ana write .git/logs/HEAD first, ana write .git/refs/tags/v1 ana, ben replace .git/refs/tags/v1 .git/HEAD ana": 1,
	} {
		t.Run(strings.ReplaceAll(steps, "/", "_"), func(t *testing.T) {
			t.Parallel()
			w, _ := newPollingWorld(t)
			ana, ben := w.startWithFiles(snapshot{"other": "r1"})
			for step := range strings.SplitSeq(steps, ", ") {
				fields := strings.Fields(step)
				switch current := map[string]*device{"ana": ana, "ben": ben}[fields[0]]; fields[1] {
				case "write":
					current.writeFile(fields[2], formatDocument(documents[fields[3]]))
				case "move":
					current.moveEntry(fields[2], fields[3])
				case "replace":
					current.writeFile(fields[3], formatDocument(documents[fields[4]]))
					fallthrough
				default:
					current.removeEntry(fields[2])
				}
				w.requireConvergence()
			}
			require.Len(t, w.listConflictsAndMarks(), expectedCount)
			for _, data := range w.readSupersededData() {
				require.Equal(t, formatDocument(documents["ana"]), data)
			}
		})
	}
}

func TestRemovalOfANoteThatWasSeenToBeReadIsNoConflictCopy(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"cut": formatDocument("a b c d")})
	ana.editFile("cut", formatDocument("a note b c d"))
	w.requireConvergence()
	ben.editFile("cut", formatDocument("a b c ben"))
	require.Equal(t, snapshot{"cut": formatDocument("a b c ben")}, w.requireConvergence())
	require.Len(t, w.listMarks(), 1)
}

func TestRepackedRefsAreMarkedOnlyIfATagIsLost(t *testing.T) {
	for savedRefs, expectedCount := range map[string]int{"3 refs/heads/main\n2 refs/tags/v1\n": 0, "3 refs/heads/main\n": 1} {
		w, _ := newPollingWorld(t)
		ana, ben := w.startWithFiles(snapshot{".git/logs/HEAD": "1", ".git/packed-refs": "1 refs/heads/main\n", ".git/info/refs": "1"})
		ana.writeFiles(snapshot{".git/packed-refs": "2 refs/heads/main\n2 refs/tags/v1\n", ".git/info/refs": "2"})
		w.requireConvergence()
		ben.writeFiles(snapshot{".git/packed-refs": savedRefs, ".git/info/refs": "3"})
		w.requireConvergence()
		require.Len(t, w.listConflictsAndMarks(), expectedCount)
	}
}
