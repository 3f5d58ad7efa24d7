package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

const (
	maxPushedBlocks = 256
	// maxPushWait is the age of an offer at which a download no longer waits for its block.
	maxPushWait = 1200 * time.Millisecond
)

var errInvalidPush = errors.New("channel frame of a pushed block has an incomplete reference")

// pushedBlocks holds the blocks that a gateway has offered with recent entries, until FetchBlocks takes them.
type pushedBlocks struct {
	mutex  sync.Mutex
	offers []*pushOffer // Oldest first.
}

type pushOffer struct {
	ref      block.Ref
	deadline time.Time
	// arrived is closed once the gateway has sent data or dropped the block.
	arrived    chan struct{}
	hasArrived bool
	isTaken    bool
	data       []byte
}

func (p *pushedBlocks) handleFrame(kind devicewire.Kind, payload []byte) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if kind == devicewire.KindPushOffer {
		refs, err := block.UnpackList(payload)
		for _, ref := range refs {
			p.offers = append(p.offers, &pushOffer{ref: ref, deadline: time.Now().Add(maxPushWait), arrived: make(chan struct{})})
		}
		p.offers = slices.Delete(p.offers, 0, max(0, len(p.offers)-maxPushedBlocks))
		return err
	}
	if len(payload) < block.PackedRefSize {
		return errInvalidPush
	}
	ref := block.UnpackRef(payload)
	if index := slices.IndexFunc(p.offers, func(offer *pushOffer) bool { return offer.ref == ref && !offer.hasArrived }); index >= 0 {
		offer := p.offers[index]
		offer.data, offer.hasArrived = slices.Clone(payload[block.PackedRefSize:]), true
		close(offer.arrived)
	}
	return nil
}

// takeBlock returns the verified bytes of ref, or nil if the caller must download them.
func (p *pushedBlocks) takeBlock(ctx context.Context, ref block.Ref, verifyBlock func(block.Block) error) []byte {
	p.mutex.Lock()
	index := slices.IndexFunc(p.offers, func(offer *pushOffer) bool { return offer.ref == ref && !offer.isTaken })
	if index < 0 {
		p.mutex.Unlock()
		return nil
	}
	offer := p.offers[index]
	offer.isTaken = true
	p.mutex.Unlock()
	ctx, cancel := context.WithDeadline(ctx, offer.deadline)
	defer cancel()
	select {
	case <-offer.arrived:
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.offers = slices.DeleteFunc(p.offers, func(other *pushOffer) bool { return other == offer })
	if len(offer.data) == 0 || verifyBlock(block.Block{Ref: ref, Data: offer.data}) != nil {
		return nil
	}
	return offer.data
}

// takeBlocks returns the bytes of the refs that were pushed, by index.
func (p *pushedBlocks) takeBlocks(ctx context.Context, refs block.List, verifyBlock func(block.Block) error) (dataByIndex map[int][]byte) {
	for index, ref := range refs {
		if data := p.takeBlock(ctx, ref, verifyBlock); data != nil {
			if dataByIndex == nil {
				dataByIndex = map[int][]byte{}
			}
			dataByIndex[index] = data
		}
	}
	return dataByIndex
}
