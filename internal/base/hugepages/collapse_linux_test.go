package hugepages

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyDenseRangesAreCollapsedAndKeepTheirContent(t *testing.T) {
	if os.Getpagesize() != smallPageSize {
		t.Skipf("the page size is %d, and Run requires %d", os.Getpagesize(), smallPageSize)
	}
	writtenPageCounts := []int{0, pagesPerRange, minResidentPageCount - 1, minResidentPageCount, 1}
	mapping, err := unix.Mmap(-1, 0, (len(writtenPageCounts)+1)*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	// In the mode "always", the first write would make a whole range resident. The advice fails only without huge pages.
	_ = unix.Madvise(mapping, unix.MADV_NOHUGEPAGE)
	memory := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageSize:][:len(writtenPageCounts)*hugePageSize]
	start, expected, random := uintptr(unsafe.Pointer(&memory[0])), make([]byte, len(memory)), rand.NewChaCha8([32]byte{1})
	for index, pageCount := range writtenPageCounts {
		written := expected[index*hugePageSize:][:pageCount*smallPageSize]
		_, _ = random.Read(written)
		copy(memory[index*hugePageSize:], written)
	}
	end := start + uintptr(len(memory))
	require.Equal(t, []uintptr{start + hugePageSize, start + 3*hugePageSize}, slices.Collect(listDenseRanges(start, end)))
	require.Empty(t, slices.Collect(listDenseRanges(start+hugePageSize+smallPageSize, start+4*hugePageSize-smallPageSize)))

	if isGrantedOnRequest() {
		require.NoError(t, unix.Madvise(memory[3*hugePageSize:][:hugePageSize], unix.MADV_HUGEPAGE))
		CollapseMemory(t.Context())
		require.Equal(t, minResidentPageCount-1, countResidentPages(start+2*hugePageSize))
	}
	require.True(t, bytes.Equal(expected, memory))
}
