// Package hugepage allocates large arrays for random access.
package hugepage

import "unsafe"

const hugePageSize = 2 << 20

// MakeSlice returns a zeroed slice whose aligned part the kernel may back with huge pages.
func MakeSlice[T any](length int) []T {
	elements := make([]T, length)
	if size := uintptr(length) * unsafe.Sizeof(*new(T)); size >= 2*hugePageSize {
		start := unsafe.Pointer(unsafe.SliceData(elements))
		adviseHugePages(unsafe.Slice((*byte)(start), size))
	}
	return elements
}
