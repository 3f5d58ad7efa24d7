package gc

import (
	"time"

	"github.com/tessera-drive/tessera/internal/cluster/settings"
)

var (
	trashPeriod = settings.Duration("gc.trash_period", 72*time.Hour,
		"Time for which a collected block stays readable before its space is reclaimed; 0 is safe.")
	cycleInterval = settings.Duration("gc.interval", 24*time.Hour,
		"Period of automatic garbage collection; 0 disables it.")
)
