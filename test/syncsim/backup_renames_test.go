package syncsim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEditThatFollowsABackupRenameIsNotDeletedUnread(t *testing.T) {
	type variant struct {
		documentPath, memberSuffix string
		isEdited, isRead           bool
	}
	runVariants(t, snapshot{"poster": "r1", "song.logicx/data": "r1"}, map[string]variant{
		"file":               {"poster", "", true, false},
		"package":            {"song.logicx", "/data", true, false},
		"file without edit":  {"poster", "", false, false},
		"file that was read": {"poster", "", true, true},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		filePath, backupPath := current.documentPath+current.memberSuffix, "backup.bak"+current.memberSuffix
		ben.loadFile(filePath)
		w.editOffline(func() {
			if ben.moveEntry(current.documentPath, "backup.bak"); current.isEdited {
				ana.editFile(filePath, "ana")
			}
		}, ben)
		w.requireConvergence()
		if current.isRead {
			ben.loadFile(backupPath)
			w.requireConvergence()
		}
		ben.writeFile(filePath, "ben")
		ben.removeEntry("backup.bak")
		files := w.requireConvergence()
		require.Equal(t, "ben", files[filePath])
		if current.isEdited && !current.isRead {
			require.Equal(t, "ana", files[backupPath])
			require.Len(t, w.listConflicts(), 1)
		} else {
			require.NotContains(t, files, backupPath)
			require.Empty(t, w.listConflicts())
		}
	})
}
