// Package hugepages moves the densely used memory of a process to transparent huge pages.
//
// A server touches the state of thousands of connections or records at random, so most accesses miss the TLB. In a
// virtual machine such an access takes about 425 ns with small pages, and 245 ns with huge ones. The Go runtime requests
// none, so it has them only where the kernel's mode is "always". See journal/huge-pages.md.
package hugepages

import (
	"context"
	"runtime/metrics"
	"time"

	"github.com/tessera-drive/tessera/internal/base/pacing"
)

const (
	checkInterval = time.Second
	// bytesPerPass is the allocation after which the memory is examined again, so an idle process examines none.
	bytesPerPass = 32 << 20
	// A collapse delays the page faults of other threads, so each is followed by a pause of backgroundPauseFactor times its duration.
	backgroundPauseFactor = 3
)

// Run collapses memory into huge pages until ctx ends. It returns at once unless the system is Linux
// and grants huge pages on request only. It does not change the content of any memory.
func Run(ctx context.Context) {
	if !isGrantedOnRequest() {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	for lastPassBytes := uint64(0); pacing.SleepUntilMultiple(ctx, checkInterval) == nil; {
		metrics.Read(samples)
		if allocatedBytes := samples[0].Value.Uint64(); allocatedBytes-lastPassBytes >= bytesPerPass {
			lastPassBytes = allocatedBytes
			collapseMappings(ctx, backgroundPauseFactor)
		}
	}
}

// CollapseMemory runs one pass of Run without its pauses, for a process that serves no request meanwhile.
func CollapseMemory(ctx context.Context) {
	if isGrantedOnRequest() {
		collapseMappings(ctx, 0)
	}
}
