package audit

import (
	"fmt"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// describeUpdate returns the action "namespace.update" if update has several fields.
func describeUpdate(update *journalpb.UpdateNamespace, previousName string) (action, detail string) {
	var changes []string
	if update.Name != nil {
		action, changes = "namespace.rename", append(changes, fmt.Sprintf("renamed to %q", *update.Name))
	}
	if update.GetIsArchived() {
		action, changes = "namespace.archive", append(changes, "archived")
	} else if update.IsArchived != nil {
		action, changes = "namespace.unarchive", append(changes, "unarchived")
	}
	if update.GetQuotaBytes() > 0 {
		action, changes = "namespace.quota", append(changes, fmt.Sprintf("limited to %d bytes", *update.QuotaBytes))
	} else if update.QuotaBytes != nil {
		action, changes = "namespace.quota", append(changes, "without a quota")
	}
	if len(changes) != 1 {
		action = "namespace.update"
	}
	return action, fmt.Sprintf("%q %s", previousName, strings.Join(changes, ", "))
}

// describeSupersededPurge names each purged version as FILE_ID@REVISION.
func describeSupersededPurge(record *journalpb.AuditRecord) string {
	var detail strings.Builder
	before := time.Unix(0, record.Command.GetPurgeSuperseded().GetBeforeUnixNano()).UTC()
	fmt.Fprintf(&detail, "%d versions superseded by %s", len(record.Result.FileIds), before.Format(time.RFC3339))
	if record.Command.User == "" {
		detail.WriteString(" repeated in a new history")
	}
	detail.WriteByte(':')
	for index, fileID := range record.Result.FileIds {
		fmt.Fprintf(&detail, " %d@%d", fileID, record.Result.Revisions[index])
	}
	return detail.String()
}
