package admin_test

import (
	"testing"

	"github.com/tessera-drive/tessera/internal/testing/racedetector"
)

func TestMain(m *testing.M) {
	defer racedetector.LimitThreads()()
	m.Run()
}
