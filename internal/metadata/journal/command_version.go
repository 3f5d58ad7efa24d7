package journal

import (
	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/fieldversion"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// CheckCommandVersion returns an api.CodeUpgradePending refusal if encodedCommand has a field that clusterVersion lacks.
// The sender checks a command, because a leader of an earlier release would ignore the field, and so does the leader.
func CheckCommandVersion(encodedCommand []byte, clusterVersion uint32) *journalpb.Refusal {
	clusterVersion = max(clusterVersion, api.BaseClusterVersion)
	if field := fieldversion.FindLaterEncodedField((*journalpb.Command)(nil), encodedCommand, clusterVersion); field != "" {
		return convertValidationError(api.CheckClusterVersion(clusterVersion, clusterVersion+1, "the field "+field))
	}
	return nil
}
