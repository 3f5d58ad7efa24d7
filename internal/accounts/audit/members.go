package audit

import (
	"cmp"
	"time"

	"github.com/tessera-drive/tessera/internal/accounts"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// describePrincipal returns the name of a user, or the ID of a group with groupName, which may be empty.
func describePrincipal(principal, groupName string) string {
	id, isGroup := shard.ParseGroupPrincipal(principal)
	switch {
	case !isGroup:
		return principal
	case groupName == "":
		return "group " + id.String()
	}
	return "group " + groupName + " (" + id.String() + ")"
}

func describeMemberChange(event *accounts.AuditEvent, change *journalpb.SetMember, result *journalpb.Result) {
	event.Action, event.Detail = "namespace.unshare", describePrincipal(change.User, change.GroupName)
	if change.Role != "" {
		event.Action = "namespace.share"
		event.Detail += " as " + cmp.Or(result.GetRole(), change.Role)
	}
	if result.GetExpiryUnixNano() != 0 {
		event.Detail += " until " + time.Unix(0, result.ExpiryUnixNano).UTC().Format(time.RFC3339)
	}
	if change.IsRepeated {
		event.User = ""
		event.Detail += " repeated in a new history"
	}
}
