package control

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fieldversion"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
)

// CheckCommandFields returns an api.CodeUpgradePending problem if command has a field that version lacks.
func CheckCommandFields(command *controlpb.Command, version uint32) error {
	if field := fieldversion.FindLaterField(command, version); field != "" {
		return api.CheckClusterVersion(version, version+1, "the field "+field)
	}
	return nil
}
