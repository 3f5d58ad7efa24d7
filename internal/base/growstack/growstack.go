// Package growstack spares a short-lived goroutine the growth of its stack in a deep call.
package growstack

// frameSize needs a stack of 16 KiB, which holds a block read through the RPC layer or the segment store.
const frameSize = 9 << 10

// Grow enlarges the stack of a goroutine that has just started. The runtime's cost is proportional to the number of frames that it moves.
func Grow() { reserveFrame(0) }

// reserveFrame writes no part of its frame if index is 0.
//
//go:noinline
func reserveFrame(index int) byte {
	if index == 0 {
		return 0
	}
	var frame [frameSize]byte
	frame[index] = 1
	return frame[frameSize-index]
}
