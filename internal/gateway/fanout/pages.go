package fanout

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/base/retry"
)

// maxPagesPerStream is the number of namespaces on which a stream catches up at once. Each read waits for a round of its shard.
const maxPagesPerStream = 16

var errEmptyPage = errors.New("the journal replica has not applied the requested entries")

// page holds entries read from the journal for one lagging subscription.
type page struct {
	entries []*entry
	// purgeSeq is the value of topic.purgeSeq before the read. A later purge invalidates the page.
	purgeSeq uint64
}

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

func (s *Stream) readPage(read *pageRead, topic *topic, afterSeq uint64) error {
	timeoutCount := s.hub.pageTimeoutCount.Load()
	topic.pageSlots <- struct{}{}
	defer func() { <-topic.pageSlots }()
	purgeSeq := topic.purgeSeq.Load()
	// Another stream's page may have extended the ring meanwhile.
	if entries, _ := topic.readAfter(afterSeq); len(entries) > 0 {
		s.setPage(read, []*entry{entries[0]}, purgeSeq)
		return nil
	}
	s.hub.pageSlots <- struct{}{}
	defer func() { <-s.hub.pageSlots }()
	// A stream that was queued behind a read that timed out cannot afford a second timeout.
	if s.hub.pageTimeoutCount.Load() != timeoutCount {
		s.Close(errStaleFeed)
	}
	if s.closeReason.Load() != nil {
		return nil
	}
	s.hub.pageReadCount.Add(1)
	ctx, cancel := context.WithTimeout(s.hub.ctx, s.hub.config.FeedTimeout)
	defer cancel()
	encodedEntries, err := s.hub.config.Journal.ReadEntries(ctx, s.identity.User, topic.namespace, afterSeq)
	switch {
	case isRefusal(err):
		s.Close(newAccessRemovedProblem(topic.namespace))
		return nil
	case err != nil && ctx.Err() != nil:
		// Heartbeats must not hold a device on a gateway that cannot send its entries.
		s.hub.pageTimeoutCount.Add(1)
		s.Close(errStaleFeed)
		return nil
	case err != nil:
		return err
	case len(encodedEntries) == 0:
		return errEmptyPage
	}
	entries := make([]*entry, len(encodedEntries))
	for index, data := range encodedEntries {
		entries[index] = newEntry(wire.EntryFrame{Namespace: topic.namespace, Seq: api.Seq(afterSeq) + api.Seq(index+1), Encoded: data})
		if len(data) > maxWriteBytes {
			entries[index] = topic.shareLargeEntry(entries[index], purgeSeq)
		}
		if s.encoding == ServerSentEvents {
			entries[index].getJSON() // keeps JSON encoding off the worker
		}
	}
	topic.prependEntries(entries, purgeSeq)
	s.setPage(read, entries, purgeSeq)
	return nil
}

func (s *Stream) setPage(read *pageRead, entries []*entry, purgeSeq uint64) {
	read.page.Store(&page{entries: entries, purgeSeq: purgeSeq})
	s.Wake()
}
