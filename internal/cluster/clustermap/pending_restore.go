package clustermap

import "github.com/tessera-drive/tessera/internal/cluster/settings"

// PendingRestore is the setting that a restore from a repository sets in the first map, and deletes as its last step.
var PendingRestore = settings.Declare("restore.pending_point", "",
	"The restore point whose content is being copied in. Set automatically; gateways of the new history serve once it is empty.",
	func(text string) (string, error) { return text, nil })

// RevocationLineage is a random ID that each restore from a repository assigns, and that later histories keep.
var RevocationLineage = settings.Declare("restore.revocation_lineage", "",
	"Identifies the last restore from a repository. Nodes discard the revocations of the cluster that it replaced. Read-only.",
	func(text string) (string, error) { return text, nil })

// GetRevocationLineage returns "" in a cluster that does not descend from a restore point.
func (m *Map) GetRevocationLineage() string { return m.Settings[RevocationLineage.Key] }

// GetPendingRestore returns the ID of the restore point that is being restored, or "".
func (m *Map) GetPendingRestore() string { return m.Settings[PendingRestore.Key] }
