// Package bufferpool recycles byte slices in size classes, so that block
// payloads do not drive the garbage collector.
package bufferpool

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	minPooledSize = 512
	maxPooledSize = 64 << 20
	// Each power of two is divided into 1<<stepBits classes, which bounds the waste at 25%.
	stepBits = 2
)

// pools hold the first byte of each buffer, because storing a slice would allocate.
var pools [32 << stepBits]sync.Pool

// findClass returns the index and capacity of the smallest class that holds size bytes.
func findClass(size int) (index, capacity int) {
	shift := bits.Len(uint(size-1)) - 1 - stepBits
	steps := (size-1)>>shift + 1
	return shift<<stepBits + steps - 1<<stepBits, steps << shift
}

// Get returns a slice of length size with arbitrary contents.
func Get(size int) []byte {
	if size < minPooledSize || size > maxPooledSize {
		return make([]byte, size)
	}
	index, capacity := findClass(size)
	if start, ok := pools[index].Get().(*byte); ok {
		return unsafe.Slice(start, capacity)[:size]
	}
	return make([]byte, size, capacity)
}

// Put recycles a slice from Get. Nothing may reference its memory afterwards. Calling Put is optional.
func Put(buffer []byte) {
	if cap(buffer) < minPooledSize || cap(buffer) > maxPooledSize {
		return
	}
	if index, capacity := findClass(cap(buffer)); capacity == cap(buffer) {
		pools[index].Put(unsafe.SliceData(buffer))
	}
}
