package control

import (
	"runtime"
	"testing"
)

func TestMain(m *testing.M) {
	// In Go 1.26 all timers of a synctest bubble share one race detector context, and the detector
	// aborts with "CHECK failed" when two threads run such timers at once.
	runtime.GOMAXPROCS(1)
	m.Run()
}
