package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnlistedDirectoryMovedDuringARequestSurvivesItsDeletion(t *testing.T) {
	w, _, ana, ben := startWithLazyDevice(t, snapshot{"draft/cut": "cut", "draft/audio/mix": "mix", "notes": "notes"})
	ben.isOffline = true
	ana.removeEntry("draft")
	w.runFor(10 * time.Second)
	ben.isOffline = false
	ben.engine.ReportReconnection()
	ben.runOnceBefore("journal", "", func() { ben.moveEntry("draft", "final") })
	ben.runStepWithoutPush()
	w.runFor(10 * time.Second)
	require.Equal(t, snapshot{"final/cut": "cut", "final/audio/mix": "mix", "notes": "notes"}, w.requireConvergence())
}
