package clustermap

import "github.com/tessera-drive/tessera/internal/cluster/settings"

// PendingRestore is the setting that a restore from a repository sets in the first map, and deletes as its last step.
var PendingRestore = settings.Declare("restore.pending_point", "",
	"The restore point whose content is being copied in. Set automatically; gateways of the new history serve once it is empty.",
	func(text string) (string, error) { return text, nil })

// GetPendingRestore returns the ID of the restore point that is being restored, or "".
func (m *Map) GetPendingRestore() string { return m.Settings[PendingRestore.Key] }
