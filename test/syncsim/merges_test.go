package syncsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExecutableBitSurvivesAConcurrentEdit(t *testing.T) {
	for _, filePath := range []string{"run", "tool.app/run"} {
		for _, editedPath := range []string{filePath, "tool.app/other"} {
			for _, isEditFirst := range []bool{true, false} {
				w, _ := newSimulatedWorld(t, 2)
				ana, ben := w.startWithFiles(snapshot{filePath: "r1", "tool.app/other": "r1"})
				order := []*device{ana, ben}
				if isEditFirst {
					order = []*device{ben, ana}
				}
				w.editOffline(func() {
					require.NoError(t, ana.disk.SetPermissions(filePath, 0o755))
					ben.editFile(editedPath, "r2")
				}, order...)
				files := w.requireConvergence()
				require.Len(t, files, 2)
				require.Equal(t, "r2", files[editedPath])
				for _, current := range w.devices {
					info, err := current.disk.Stat(filePath)
					require.NoError(t, err)
					require.True(t, info.IsExecutable(), "%s on %s after an edit of %s, isEditFirst %t", filePath, current.name, editedPath, isEditFirst)
				}
			}
		}
	}
}

func TestLoadDuringAReplacementLosesNoSave(t *testing.T) {
	for _, document := range [][2]string{{"poster", "poster"}, {"p.rtfd", "p.rtfd/text"}} {
		w, _ := newSimulatedWorld(t, 2)
		ana, ben := w.startWithFiles(snapshot{document[1]: "r1"})
		var loaded string
		ben.runOnceBefore("exchange", document[0], func() {
			ben.editFile(document[1], "first save")
			ben.intercept = func(string, string) error {
				if loaded == "" {
					loaded = ben.loadFile(document[1])
				}
				return nil
			}
		})
		ana.editFile(document[1], "r2")
		for loaded == "" {
			w.runFor(roundDuration)
		}
		ben.writeFile(document[1], "second save of "+loaded)
		require.Contains(t, fmt.Sprint(w.requireConvergence()), "first save")
	}
}

// runFastSaves saves the files of formatSave during each request of the slow device, and expects whole saves on the other side.
func runFastSaves(t *testing.T, slowRequest string, formatSave func(number int) snapshot) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(formatSave(0))
	slow := map[string]*device{"upload": ana, "fetch": ben}[slowRequest]
	var saveCount int
	save := func() {
		for filePath := range formatSave(saveCount) {
			ana.removeEntry(filePath)
		}
		saveCount++
		ana.writeFiles(formatSave(saveCount))
	}
	slow.intercept = func(operation, _ string) error {
		hasAttachedBlocks := operation == "commit" && len(slow.lastCommit.Blocks) > 0
		if (operation == slowRequest || slowRequest == "upload" && hasAttachedBlocks) && saveCount < 100 {
			save()
			for deadline := w.now.Add(5 * time.Second); slow == ben && w.now.Before(deadline); w.now = w.now.Add(roundDuration) {
				for ana.runStep(); len(ana.jobs) > 0; {
					ana.runJob(0)
				}
			}
		}
		return nil
	}
	save()
	received := map[string]bool{}
	for deadline := w.now.Add(10 * time.Minute); len(received) < 3; w.runFor(roundDuration) {
		require.True(t, saveCount < 100 && w.now.Before(deadline), "no revision arrived during the saves")
		files := ben.takeSnapshot(".")
		delete(files, "p.fcpbundle")
		var number int
		_, err := fmt.Sscanf(files["p.fcpbundle/project"]+files["catalog"], "%d", &number)
		require.NoError(t, err)
		require.Equal(t, formatSave(number), files)
		received[fmt.Sprint(number)] = true
	}
	slow.intercept = nil
	require.Equal(t, formatSave(saveCount), w.requireConvergence())
}

func TestPackagesSavedFasterThanTheLinkProduceRevisions(t *testing.T) {
	formatData := func(number int, name string) string {
		return fmt.Sprintf("%d %s %0100000d", number, name, number)[:60000]
	}
	formatPackage := func(number int) snapshot {
		return snapshot{"p.fcpbundle/project": formatData(number, "project"), "p.fcpbundle/index": formatData(number, "index")}
	}
	t.Run("package upload", func(t *testing.T) { runFastSaves(t, "upload", formatPackage) })
	t.Run("upload of a package too long for one request", func(t *testing.T) {
		runFastSaves(t, "upload", func(number int) snapshot {
			files := formatPackage(number)
			for index := range 20 {
				files[fmt.Sprint("p.fcpbundle/part", index)] = fmt.Sprint(number, " ", index)
			}
			return files
		})
	})
	t.Run("package download", func(t *testing.T) { runFastSaves(t, "fetch", formatPackage) })
	t.Run("upload of a package with new file names", func(t *testing.T) {
		runFastSaves(t, "upload", func(number int) snapshot {
			return snapshot{"p.fcpbundle/project": formatData(number, "project"), fmt.Sprint("p.fcpbundle/part", number): formatData(number, "part")}
		})
	})
	formatDatabase := func(number int) snapshot {
		return snapshot{"catalog": formatData(number, "catalog"), "catalog-wal": formatData(number, "log")}
	}
	t.Run("database upload", func(t *testing.T) { runFastSaves(t, "upload", formatDatabase) })
	t.Run("database download", func(t *testing.T) { runFastSaves(t, "fetch", formatDatabase) })
}
