package fanout

import (
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/retry"
)

// maxPagesPerStream is the number of namespaces on which a stream catches up at once. Each read waits for a round of its shard.
const maxPagesPerStream = 16

// pageRead is a page that is being read or sent.
type pageRead struct {
	page atomic.Pointer[page]
	// heldEntry is the page's last entry if Stream.holdEntry has accepted it. The worker owns it.
	heldEntry *entry
}

// readEntries returns entries that start at the subscription's next seq, from
// its page or its topic's ring. It starts a page read if neither has that seq.
func (s *Stream) readEntries(subscription *subscription) []*entry {
	if subscription.read != nil {
		if page := subscription.read.page.Load(); page != nil {
			s.Wake()
			offset := subscription.seq + 1 - page.entries[0].seq
			if offset < uint64(len(page.entries)) && page.purgeSeq == subscription.topic.purgeSeq.Load() {
				return page.entries[offset:]
			}
			// The subscriptions that follow get the next page read before this one.
			s.dropPage(subscription)
			return nil
		}
	}
	entries, isLagging := subscription.topic.readAfter(subscription.seq)
	if isLagging && subscription.read == nil && s.pageCount < maxPagesPerStream {
		read, topic, afterSeq := new(pageRead), subscription.topic, subscription.seq
		subscription.read = read
		s.pageCount++
		s.hub.pageReads.Go(func() {
			// The only error is the end of the hub's context.
			_ = retry.DoUntilSuccess(s.hub.ctx, retryDelay, func() error { return s.readPage(read, topic, afterSeq) })
		})
	}
	return entries
}

func (s *Stream) dropPage(subscription *subscription) {
	if subscription.read.heldEntry != nil {
		s.releaseEntry(subscription.read.heldEntry)
	}
	subscription.read = nil
	s.pageCount--
}

// holdWaitingPages drops each page whose large entry the stream may not hold. Only the last entry of a page can exceed its size limit.
func (s *Stream) holdWaitingPages() {
	for index := 0; s.pageCount > 0 && index < len(s.subscriptions); index++ {
		read := s.subscriptions[index].read
		if read == nil || read.heldEntry != nil || read.page.Load() == nil {
			continue
		}
		entries := read.page.Load().entries
		switch last := entries[len(entries)-1]; {
		case !s.encoding.isLarge(last):
		case s.holdEntry(last):
			read.heldEntry = last
		default:
			s.dropPage(&s.subscriptions[index])
		}
	}
}

// readPage waits for a page that has the entry after afterSeq, which precedes the ring. An error is transient.
func (s *Stream) readPage(read *pageRead, source *topic, afterSeq uint64) error {
	for s.closeReason.Load() == nil {
		requested, overdueSignal := s.hub.pages.requestPage(source, afterSeq, s.identity.User)
		select {
		case <-requested.loaded:
		case <-overdueSignal:
			s.Close(errStaleFeed) // Heartbeats must not hold a device on a gateway that cannot send its entries.
			return nil
		}
		switch {
		case isRefusal(requested.err) && requested.user == s.identity.User:
			s.Close(newAccessRemovedProblem(source.namespace))
		case api.GetCode(requested.err) == api.CodeInternal: // The entry is damaged, so no retry can read it.
			s.Close(api.NewProblem(api.CodeInternal, "the entry after %s:%d is unreadable: %v", source.namespace, afterSeq, requested.err))
		case requested.err != nil:
			return requested.err
		case afterSeq-requested.afterSeq < uint64(len(requested.entries)):
			s.hub.pages.requestPage(source, requested.afterSeq+uint64(len(requested.entries)), s.identity.User) // reads ahead
			if s.encoding == ServerSentEvents {
				for _, unsent := range requested.entries[afterSeq-requested.afterSeq:] {
					unsent.getJSON() // keeps JSON encoding off the worker
				}
			}
			read.page.Store(requested)
			s.Wake()
			return nil
		}
	}
	return nil
}
