package leader

import (
	"fmt"
	"strconv"

	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// checkAdministrationVersion refuses an operator's update that was prepared before another one, which it could undo.
// The map's version cannot tell: it also changes by itself, and does not change with a setting that keeps its value.
func (l *leader) checkAdministrationVersion(update *controlpb.MapUpdate) error {
	if base := update.BaseAdministrationVersion; base != nil && *base != l.administrationVersion {
		return &rpc.Error{
			Code: rpc.StaleBase, Hint: strconv.FormatUint(l.administrationVersion, 10),
			Message: fmt.Sprintf("base_administration_version is %d, expected %d", *base, l.administrationVersion),
		}
	}
	if update.GetSettings() != nil || update.GetDrain() != nil || update.GetRemove() != nil || update.GetImportNodeId() != "" {
		l.administrationVersion++
	}
	return nil
}
