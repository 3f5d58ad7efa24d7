package control

import (
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

// MinDownDelay leaves room for one held heartbeat and one retry.
const MinDownDelay = 2 * HeartbeatHoldTime

// Settings of the control group.
var (
	DownDelay = settings.Declare("control.down_delay", 4*time.Second,
		"Time without a heartbeat after which a node is marked down.", parseDownDelay)
	OutDelay = settings.Duration("repair.out_delay", 10*time.Minute,
		"Time after which a node that is down is replaced in its partitions and groups.")
	SuspendOnMassFailure = settings.Bool("repair.suspend_on_mass_failure", true,
		"Do not replace storage nodes while a whole domain or a third of them is down.")
	RequireSiteTolerance = settings.Bool("sites.require_tolerance", true,
		"Refuse a drain, a removal or a node's labels if the cluster could then no longer survive the loss of any one site.")
)

func parseDownDelay(text string) (time.Duration, error) {
	delay, err := time.ParseDuration(text)
	if err == nil && delay < MinDownDelay {
		err = fmt.Errorf("expected at least %s", MinDownDelay)
	}
	return delay, err
}
