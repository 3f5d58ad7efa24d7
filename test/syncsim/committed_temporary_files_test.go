package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSaveFollowsARenameAfterItsTemporaryFileWasCommitted(t *testing.T) {
	runVariants(t, snapshot{"script.odt": "r1"}, map[string]func(ben *device){
		"backup rename": func(ben *device) { ben.moveEntry("script.odt", "backup") },
		"unlink":        func(ben *device) { ben.removeEntry("script.odt") },
		"replacement":   func(*device) {},
	}, func(t *testing.T, w *world, ana, ben *device, removeDocument func(*device)) {
		ben.writeFile(scriptLockName, "ben")
		ana.moveEntry("script.odt", "final.odt")
		w.runFor(5 * time.Second)
		ben.writeFile("t.tmp", "ben")
		removeDocument(ben)
		w.runFor(time.Second)
		require.Equal(t, snapshot{"final.odt": "r1", "t.tmp": "ben"}, w.readServer())
		ben.moveEntry("t.tmp", "script.odt")
		w.runFor(time.Second)
		ben.removeEntry("backup")
		ben.removeEntry(scriptLockName)
		require.Equal(t, snapshot{"final.odt": "ben"}, w.requireConvergence())
		require.Empty(t, w.listConflicts())
	})
}
