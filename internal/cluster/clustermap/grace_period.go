package clustermap

import (
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

// GCGracePeriod is the time for which an upload can stay uncommitted without being sent again.
var GCGracePeriod = settings.Duration("gc.grace_period", 24*time.Hour,
	"Minimum age of an uncommitted upload before it is collected. It only saves re-uploads; 0 is safe.")
