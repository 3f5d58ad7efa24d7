package syncsim

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
)

func TestSuccessorOfADirectoryWithIgnoredFilesArrives(t *testing.T) {
	files := snapshot{"export/day/cut": "r1", "next/cut": "r2", "file": "r2"}
	runVariants(t, files, map[string]string{"directory": "next", "file": "file"}, func(t *testing.T, w *world, ana, ben *device, successor string) {
		ben.writeFile("export/day/._cut", "fork")
		ana.moveEntry(successor, "export")
		w.runFor(30 * time.Second)
		require.Equal(t, ana.takeSnapshot("."), w.readServer())
		require.Subset(t, ben.takeSnapshot("."), w.readServer())
		require.Equal(t, "fork", ben.readFile("export (recovered 1)/day/._cut"))
	})
}

func TestDirectoryThatAnIgnoredFileKeepsIsNoChangeOfItsPackage(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(deckFiles)
	ben.writeFile("deck.key/media/._clip", "fork")
	ana.removeEntry("deck.key/media")
	w.runFor(10 * time.Second)
	ben.editFile("deck.key/index", "r2")
	w.runFor(time.Minute)
	require.Equal(t, "r2", ana.readFile("deck.key/index"))
	require.Empty(t, w.listConflicts())
}

func TestOmittedFilesStayOmittedWhenAColleagueReplacesTheirDirectory(t *testing.T) {
	for name, selection := range map[string]engine.Options{"exclude": {ExcludedPaths: []string{"export/private"}}, "only": {OnlyPaths: []string{"export/cut", "new"}}} {
		t.Run(name, func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			w.devices[1].options.ExcludedPaths, w.devices[1].options.OnlyPaths = selection.ExcludedPaths, selection.OnlyPaths
			ana, ben := w.startWithFiles(snapshot{"export/cut": "r1", "new/cut": "r2"})
			ben.writeFile("export/private/contract", "secret")
			ana.moveEntry("new", "export")
			w.runFor(20 * time.Second)
			ana.moveEntry("export", "final")
			w.runFor(20 * time.Second)
			require.Equal(t, snapshot{"final": directoryMarker, "final/cut": "r2"}, w.readServer())
			require.Equal(t, "r2", ben.readFile("final/cut"))
			requireContent(t, ben.takeSnapshot("."), "secret")
		})
	}
}

func TestOnlyAnAppleDoubleFileWithResourcesKeepsItsDirectory(t *testing.T) {
	formatHeader := func(forkSize uint32) string {
		header := append([]byte("\x00\x05\x16\x07\x00\x02\x00\x00Mac OS X        "), 0, 2)
		for _, field := range []uint32{9, 50, 3760, 2, 3810, forkSize} {
			header = binary.BigEndian.AppendUint32(header, field)
		}
		return string(header)
	}
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.startWithFiles(snapshot{"stills/a": "r1", "fonts/a": "r1"})
	ben.writeFiles(snapshot{"stills/._a": formatHeader(286), "fonts/._a": formatHeader(9000)})
	ana.removeEntry("stills")
	ana.removeEntry("fonts")
	w.runFor(10 * time.Second)
	require.Equal(t, snapshot{"fonts": directoryMarker, "fonts/._a": formatHeader(9000)}, ben.takeSnapshot("."))
}
