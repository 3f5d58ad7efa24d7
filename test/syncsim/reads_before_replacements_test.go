package syncsim

import (
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReadOfARenamedDocumentFreesItsFormerPath(t *testing.T) {
	type variant struct{ oldPath, newPath, memberPath string }
	variants := map[string]variant{"file": {"report", "january", ""}, "directory": {"job", "done", "report"}, "package": {"talk.key", "old.key", "index"}}
	for name, expectedCount := range map[string]int{"read first": 0, "save first": 1} {
		t.Run(name, func(t *testing.T) {
			runVariants(t, snapshot{"report": "r1", "job/report": "r1", "talk.key/index": "r1"}, variants, func(t *testing.T, w *world, ana, ben *device, current variant) {
				filePath := path.Join(current.oldPath, current.memberPath)
				ben.loadFile(filePath)
				ana.editFile(filePath, "ana")
				w.requireConvergence()
				ben.moveEntry(current.oldPath, current.newPath)
				if w.requireConvergence(); expectedCount > 0 {
					ben.writeFile(filePath, "header")
					ben.runStep()
				}
				ben.loadFile(path.Join(current.newPath, current.memberPath))
				ben.writeFile(filePath, "ben")
				w.requireConvergence()
				require.Len(t, w.listConflicts(), expectedCount)
			})
		})
	}
}

func TestDeletionInAPackageIsAnnouncedAndNoCopyAfterARead(t *testing.T) {
	files := snapshot{"book.scriv/text": "r1", "book.scriv/log": "log", "book.scriv/media": "media"}
	type variant struct {
		writtenPath string
		interval    time.Duration
	}
	variants := map[string]variant{
		"append": {"book.scriv/log", 0}, "scanned append": {"book.scriv/log", time.Second}, "scanned new file": {"book.scriv/session", time.Second},
	}
	for name, expectedCount := range map[string]int{"read first": 0, "deletion first": 1, "read of an unchanged file": 1} {
		t.Run(name, func(t *testing.T) {
			runVariants(t, files, variants, func(t *testing.T, w *world, ana, ben *device, current variant) {
				ben.loadFile("book.scriv/text")
				ana.editFile("book.scriv/text", "ana")
				ana.writeFile("book.scriv/index-ana", "ana")
				w.requireConvergence()
				if ben.writeFile(current.writtenPath, "log, longer"); name == "deletion first" {
					ben.removeEntry("book.scriv/index-ana")
				}
				w.runFor(current.interval)
				if ben.loadFile("book.scriv/media"); name != "read of an unchanged file" {
					ben.editFile("book.scriv/text", "ben")
				}
				ben.removeEntry("book.scriv/index-ana")
				ben.writeFile("book.scriv/index-ben", "ben")
				requireContent(t, w.requireConvergence(), "ben")
				require.LessOrEqual(t, len(w.listConflicts()), expectedCount)
				require.Len(t, w.listConflictsAndMarks(), 1)
				require.Equal(t, "ana", append(w.readSupersededData(), w.readServer()["book.scriv/index-ana"])[0])
			})
		})
	}
}
