package main

import (
	"fmt"
	"os"
	"slices"

	"github.com/tessera-drive/tessera/internal/cluster/control"
)

// warnOfUndoneChanges names the changes of access that a rollback can undo. period completes "changes made".
// It writes to standard error, so that it also appears with --json.
func warnOfUndoneChanges(period string, includesControlGroup, includesShards bool) {
	if !includesControlGroup && !includesShards {
		return
	}
	fmt.Fprintf(os.Stderr, "Warning: revoked access may work again. Check and repeat these changes if they were made %s:\n", period)
	if includesControlGroup {
		fmt.Fprint(os.Stderr, `  revoked devices and ended sessions   tessera device list --user NAME
  disabled or demoted users            tessera user list
  revoked share links                  tessera link list NAMESPACE
  removed nodes                        tessera cluster status
  changed settings                     tessera cluster settings
  unlinked single sign-on identities   tessera user unlink NAME
  Invitations that were used before the finalization may work again, and the audit log lacks the same changes.
`)
	}
	if includesShards {
		fmt.Fprint(os.Stderr, `  removed members and lowered roles    Members, in the web interface
  purged files                         tessera log NAMESPACE:PATH
`)
	}
	fmt.Fprintln(os.Stderr, "The cluster repeats the revocations, removals, lowered roles and purges itself, before it serves, from copies on gateways and storage nodes.\n"+
		"Those made before `tessera cluster finalize` may have no copy.")
}

// warnOfUndoneRecovery calls warnOfUndoneChanges for a forced recovery of groups.
func warnOfUndoneRecovery(groups []uint32) {
	warnOfUndoneChanges("while the surviving metadata nodes were behind the absent ones",
		slices.Contains(groups, control.GroupID), slices.ContainsFunc(groups, func(group uint32) bool { return group != control.GroupID }))
}
