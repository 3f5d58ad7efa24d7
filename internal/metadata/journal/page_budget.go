package journal

import "github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"

// A page ends early at either of these limits, because it occupies one of a node's few scan workers and must fit in a message.
const (
	maxPageCost  = 1 << 16
	maxPageBytes = 16 << 20
)

// pageBudget bounds a page whose items differ in cost and size.
type pageBudget struct {
	state  *writeBuffer
	answer *journalpb.Answer
	// byteCount covers the first measuredCount entries of answer.
	byteCount, measuredCount int
	hasProgressed            bool
}

// admitItem precedes each item, whether or not that is listed. It admits the first, so that each page advances.
func (b *pageBudget) admitItem() bool {
	for _, encoded := range b.answer.Entries[b.measuredCount:] {
		b.byteCount += len(encoded)
	}
	isFirst := !b.hasProgressed
	b.measuredCount, b.hasProgressed = len(b.answer.Entries), true
	return isFirst || b.state.getReadCost() < maxPageCost && b.byteCount < maxPageBytes
}
