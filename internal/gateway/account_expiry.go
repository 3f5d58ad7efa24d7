package gateway

import (
	"context"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/settings"
	"github.com/tessera-drive/tessera/internal/wait"
)

// MaxAccountAge bounds how long a partition can hide a revocation that control.Client.ConfirmAccountChanges has not
// confirmed. It is long because an outage of the control group that exceeds it stops all devices; see journal/revocation.md.
var MaxAccountAge = settings.Duration("gateway.max_account_age", time.Hour,
	"Time without contact with the control group after which a gateway refuses its cached tokens; 0 disables the limit.")

var errAccountsExpired = api.NewProblem(api.CodeUnavailable,
	"this gateway has not reached the control group within gateway.max_account_age or has missed account changes, so it cannot verify tokens")

func (g *Gateway) areAccountsExpired() bool {
	const minAge = 5 * time.Second // Exceeds the heartbeat interval.
	maxAge := MaxAccountAge.Get(g.runtime.Settings)
	return maxAge > 0 && g.control.GetCacheAge() > max(maxAge, minAge) || g.control.IsMissingAccountChanges()
}

// closeUnverifiedStreams ends all watch streams whenever the accounts have expired, until ctx ends.
func (g *Gateway) closeUnverifiedStreams(ctx context.Context) error {
	for wait.Sleep(ctx, time.Second) == nil {
		if g.areAccountsExpired() {
			g.hub.Reset(errAccountsExpired)
		}
	}
	return nil
}
