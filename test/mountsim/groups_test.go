package mountsim

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/mount"
)

// groupLayout names two files of one group, and their conflict copies by ben.
type groupLayout struct {
	paths                []string
	anaPath, benPath     string
	anaCopied, benCopied string
}

func listGroupLayouts() map[string]groupLayout {
	bundle, shape := formatCopyName("p", "ben", ".fcpbundle"), formatCopyName("s", "ben", "")
	shapePaths := []string{"s.shp", "s.shx", "s.dbf"}
	return map[string]groupLayout{
		"package":                {paths: []string{"p.fcpbundle/", "p.fcpbundle/x", "p.fcpbundle/y"}, anaPath: "p.fcpbundle/x", benPath: "p.fcpbundle/y", anaCopied: bundle + "/x", benCopied: bundle + "/y"},
		"two companions":         {paths: shapePaths, anaPath: "s.shx", benPath: "s.dbf", anaCopied: shape + ".shx", benCopied: shape + ".dbf"},
		"primary then companion": {paths: shapePaths, anaPath: "s.shp", benPath: "s.dbf", anaCopied: shape + ".shp", benCopied: shape + ".dbf"},
		"companion then primary": {paths: shapePaths, anaPath: "s.dbf", benPath: "s.shp", anaCopied: shape + ".dbf", benCopied: shape + ".shp"},
	}
}

func (l groupLayout) requireTwoVersions(w *world) {
	w.t.Helper()
	final := w.converge()
	require.Equal(w.t, []string{"by ana", "first", "first", "by ben"}, []string{final[l.anaPath], final[l.benPath], final[l.anaCopied], final[l.benCopied]}, "%v", final)
}

func TestConcurrentCommitsToOneGroupKeepTwoWholeVersions(t *testing.T) {
	for name, layout := range listGroupLayouts() {
		t.Run(name, func(t *testing.T) {
			w, ana, ben := newPair(t, layout.paths...)
			w.converge()
			ben.connection.isWatchPaused.Store(true)
			ana.mustWrite(layout.anaPath, "by ana")
			w.waitUntilDelivered(ana)
			seq := len(w.readJournal())
			ben.mustWrite(layout.benPath, "by ben")
			w.waitUntil("ben has committed", func() bool { ben.Flush(); return len(w.readJournal()) > seq })
			ben.connection.isWatchPaused.Store(false)
			layout.requireTwoVersions(w)
		})
	}
}

func TestSaveAfterAnUnreadChangeToItsGroupKeepsTwoWholeVersions(t *testing.T) {
	interruptions := map[string]func(*device, groupLayout){
		"another process reads": func(ben *device, layout groupLayout) {
			indexer := *ben
			indexer.process = mount.Process{ID: 2}
			indexer.mustRead(layout.anaPath)
		},
		"restart": func(ben *device, _ groupLayout) { ben.restart(false, nil) },
	}
	for name, layout := range listGroupLayouts() {
		for interruptionName, interrupt := range interruptions {
			t.Run(name+", "+interruptionName, func(t *testing.T) {
				w, ana, ben := newPair(t, layout.paths...)
				w.converge()
				ana.mustWrite(layout.anaPath, "by ana")
				w.waitUntilDelivered(ana, ben)
				interrupt(ben, layout)
				ben.mustWrite(layout.benPath, "by ben")
				layout.requireTwoVersions(w)
			})
		}
	}
}

func TestTakingTurnsInOneGroupMakesNoConflict(t *testing.T) {
	for name, layout := range listGroupLayouts() {
		t.Run(name, func(t *testing.T) {
			w, ana, ben := newPair(t, layout.paths...)
			expected := w.converge()
			for _, d := range []*device{ana, ben, ana} {
				filePath := map[*device]string{ana: layout.anaPath, ben: layout.benPath}[d]
				d.mustRead(filePath)
				for range 3 {
					expected[filePath] += d.name
					d.mustWrite(filePath, expected[filePath])
					w.waitUntilDelivered(ana, ben)
				}
			}
			require.Equal(t, expected, w.converge())
		})
	}
}

func TestRenameOfAPackageDoesNotConflictWithASave(t *testing.T) {
	w, ana, ben := newPair(t, "p.fcpbundle/", "p.fcpbundle/x")
	w.converge()
	ben.connection.isOffline.Store(true)
	ben.mustWrite("p.fcpbundle/x", "by ben")
	require.NoError(t, ana.renameEntry("p.fcpbundle", "q.fcpbundle"))
	w.waitUntilDelivered(ana)
	require.Equal(t, tree{"q.fcpbundle": directoryMarker, "q.fcpbundle/x": "by ben"}, w.converge())
}

func TestPackageCreatedOnTwoDevicesIsNotMerged(t *testing.T) {
	w, ana, ben := newPair(t, "other")
	w.converge()
	ben.connection.isWatchPaused.Store(true)
	for _, d := range w.devices {
		seq := len(w.readJournal())
		require.NoError(t, d.makeDirectory("p.fcpbundle"))
		d.mustWrite("p.fcpbundle/"+d.name, d.name)
		w.waitUntil("the package is committed", func() bool { d.Flush(); return len(w.readJournal()) > seq })
	}
	ben.connection.isWatchPaused.Store(false)
	copied := formatCopyName("p", ben.name, ".fcpbundle")
	require.Equal(t, tree{"other": "first", "p.fcpbundle": directoryMarker, "p.fcpbundle/ana": ana.name, copied: directoryMarker, copied + "/ben": ben.name}, w.converge())
}

func TestEachDeviceKeepsItsOwnLockFile(t *testing.T) {
	for _, firstToClose := range userNames[:2] {
		t.Run(firstToClose+" closes first", func(t *testing.T) {
			w, ana, ben := newPair(t, "cut.prproj")
			w.converge()
			ben.connection.isWatchPaused.Store(true)
			for _, d := range w.devices {
				d.mustWrite("cut.prlock", d.name)
				w.waitUntilDelivered(d)
			}
			ben.connection.isWatchPaused.Store(false)
			ben.restart(false, nil)
			w.waitUntilDelivered(ana, ben)
			require.Equal(t, tree{"cut.prproj": "first", "cut.prlock": "ana"}, w.readServerTree())
			require.Equal(t, "ben", ben.mustRead("cut.prlock"))
			closing, remaining := ana, ben
			if firstToClose == ben.name {
				closing, remaining = ben, ana
			}
			require.NoError(t, closing.removeEntry("cut.prlock", false))
			require.Equal(t, tree{"cut.prproj": "first", "cut.prlock": remaining.name}, w.converge())
			require.Zero(t, ana.GetStatus().ConflictCount)
		})
	}
}

func TestLockFileOverwrittenOnTwoDevicesMakesNoConflictCopy(t *testing.T) {
	w, ana, ben := newPair(t, "bin.avb", "bin.lck")
	w.converge()
	for _, d := range w.devices {
		d.mustWrite("bin.lck", d.name)
		w.waitUntilDelivered(ana, ben)
	}
	require.NoError(t, ben.removeEntry("bin.lck", false))
	require.Equal(t, tree{"bin.avb": "first", "bin.lck": "ana"}, w.converge())
}

func TestRewriteWithTheSameBytesDoesNotConflictWithItsGroup(t *testing.T) {
	w, ana, ben := newPair(t, "p.fcpbundle/", "p.fcpbundle/x", "p.fcpbundle/y")
	expected := w.converge()
	ben.connection.isOffline.Store(true)
	require.NoError(t, ben.withNode("p.fcpbundle/y", func(file mount.Attributes) error {
		ben.mustWrite("p.fcpbundle/y", "first")
		return ben.SetAttributes(file.Node, nil, &file.ModifiedTime)
	}))
	expected["p.fcpbundle/x"] = "by ana"
	ana.mustWrite("p.fcpbundle/x", "by ana")
	w.waitUntilDelivered(ana)
	require.Equal(t, expected, w.converge())
}

func TestEntryMovedIntoANewPackageSurvivesAColleaguesChange(t *testing.T) {
	for name, change := range map[string]func(*device) error{
		"edit":                  func(ana *device) error { return ana.writeFile("f", "by ana", true) },
		"deletion":              func(ana *device) error { return ana.removeEntry("f", false) },
		"deletion of directory": func(ana *device) error { return ana.removeEntry("d", true) },
	} {
		t.Run(name, func(t *testing.T) {
			w, ana, ben := newPair(t, "f", "d/")
			w.converge()
			ben.connection.isOffline.Store(true)
			require.NoError(t, errors.Join(ben.makeDirectory("p.fcpbundle"), ben.renameEntry("f", "p.fcpbundle/f"), ben.renameEntry("d", "p.fcpbundle/d")))
			ben.mustWrite("p.fcpbundle/f", "by ben")
			require.NoError(t, change(ana))
			w.waitUntilDelivered(ana)
			final, copied := w.converge(), formatCopyName("p", "ben", ".fcpbundle")
			require.Equal(t, []string{"by ben", directoryMarker}, []string{final[copied+"/f"], final[copied+"/d"]}, "%v", final)
			require.Equal(t, name == "edit", final["f"] == "by ana")
		})
	}
}
