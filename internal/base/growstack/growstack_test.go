package growstack

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestStackDoesNotMoveInACallThatFitsTheReservedFrame(t *testing.T) {
	hasMoved := make(chan bool)
	go func() {
		Grow()
		var local byte
		address := uintptr(unsafe.Pointer(&local))
		reserveFrame(1)
		hasMoved <- address != uintptr(unsafe.Pointer(&local))
	}()
	require.False(t, <-hasMoved)
}
