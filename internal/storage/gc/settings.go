package gc

import (
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

var (
	// GracePeriod is the time for which an upload can stay uncommitted without being sent again.
	GracePeriod = settings.Duration("gc.grace_period", 24*time.Hour,
		"Minimum age of an uncommitted upload before it is collected. It only saves re-uploads; 0 is safe.")
	trashPeriod = settings.Duration("gc.trash_period", 72*time.Hour,
		"Time for which a collected block stays readable before its space is reclaimed; 0 is safe.")
	cycleInterval = settings.Duration("gc.interval", 24*time.Hour,
		"Period of automatic garbage collection; 0 disables it.")
)
