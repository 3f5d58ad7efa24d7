package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	// A receiver is at least announcementInterval behind the sender.
	announcementInterval = 100 * time.Millisecond
	// Without announcements, an interrupted upload repeats the requests in flight and those of the last checkpointInterval.
	checkpointInterval = time.Second
)

// BlockPublisher is the part of *Client that a PendingUpload uses.
type BlockPublisher interface {
	StagePage(ctx context.Context, namespace api.NamespaceID, claims []api.BlockClaim) (block.Hash, error)
	AnnounceBlocks(ctx context.Context, namespace api.NamespaceID, announcement api.Announcement) error
}

// PendingUpload remembers the uploaded blocks of one file until its commit, across any number of calls.
// It stages them, so that another process need not send them, and announces them once it has a path. It is safe for concurrent use.
type PendingUpload struct {
	// additions has a value while unpublished may have blocks.
	additions chan struct{}

	mutex  sync.Mutex
	header api.Announcement
	tokens map[block.Ref]string
	// inFlight has a channel that is closed when the request with that block has ended.
	inFlight    map[block.Ref]chan struct{}
	unpublished []api.AnnouncedBlock
	// wasAnnounced is set once a receiver may have prefetched a block.
	wasAnnounced bool
}

// NewPendingUpload returns an upload whose announcements have uploadID, which must be unique in the namespace.
func NewPendingUpload(uploadID string) *PendingUpload {
	return &PendingUpload{
		additions: make(chan struct{}, 1), header: api.Announcement{UploadID: uploadID}, tokens: map[block.Ref]string{},
		inFlight: map[block.Ref]chan struct{}{},
	}
}

type pendingUploadKey struct{}

// WithPendingUpload makes the upload of one file with the returned context a part of pending.
func WithPendingUpload(ctx context.Context, pending *PendingUpload) context.Context {
	return context.WithValue(ctx, pendingUploadKey{}, pending)
}

// WithAnnouncements makes the upload of one file with the returned context announce its blocks for path.
func WithAnnouncements(ctx context.Context, path string) context.Context {
	pending := NewPendingUpload(NewIdempotencyKey())
	pending.SetPath(0, path)
	return WithPendingUpload(ctx, pending)
}

func getPendingUpload(ctx context.Context) *PendingUpload {
	if pending, isSet := ctx.Value(pendingUploadKey{}).(*PendingUpload); isSet {
		return pending
	}
	return NewPendingUpload("")
}

// SetPath sets ParentID and Path of the next announcements.
func (p *PendingUpload) SetPath(parentID api.FileID, path string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.header.ParentID, p.header.Path = parentID, path
}

// GetToken returns the upload token of ref, or "".
func (p *PendingUpload) GetToken(ref block.Ref) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.tokens[ref]
}

// BeginRequest keeps a concurrent upload from sending refs before end is called. AddBlocks precedes that after a success.
// Such an upload may report the progress of its other blocks twice.
func (p *PendingUpload) BeginRequest(refs block.List) (end func()) {
	ended := make(chan struct{})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, ref := range refs {
		p.inFlight[ref] = ended
	}
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		maps.DeleteFunc(p.inFlight, func(_ block.Ref, other chan struct{}) bool { return other == ended })
		close(ended)
	}
}

// listUnsent returns those of refs that have neither a token nor a request in flight, and the requests of the others.
func (p *PendingUpload) listUnsent(refs block.List) (unsent block.List, requests []chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, ref := range refs {
		switch {
		case p.tokens[ref] != "":
		case p.inFlight[ref] != nil:
			requests = append(requests, p.inFlight[ref])
		default:
			unsent = append(unsent, ref)
		}
	}
	return unsent, requests
}

// AddBlocks records uploaded blocks with their tokens.
func (p *PendingUpload) AddBlocks(blocks []api.AnnouncedBlock) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, uploaded := range blocks {
		p.tokens[uploaded.Ref] = uploaded.Token
	}
	p.unpublished = append(p.unpublished, blocks...)
	wait.SendSignal(p.additions)
}

// StartPublishing stages or announces the added blocks at intervals, until stop returns. With isFlushed, stop first
// publishes the remaining blocks, which a commit that follows at once does not need. No upload depends on a publication.
func (p *PendingUpload) StartPublishing(ctx context.Context, server BlockPublisher, namespace api.NamespaceID) (stop func(isFlushed bool)) {
	requestContext, cancelRequest := context.WithCancel(ctx)
	loopContext, endLoop := context.WithCancel(requestContext)
	var publisher sync.WaitGroup
	publisher.Go(func() {
		for dueTime := time.Now().Add(p.getInterval()); wait.Sleep(loopContext, time.Until(dueTime)) == nil; {
			select {
			case <-p.additions:
				dueTime = time.Now().Add(p.getInterval())
				p.publishBlocks(requestContext, server, namespace)
			case <-loopContext.Done():
				return
			}
		}
	})
	return func(isFlushed bool) {
		defer cancelRequest()
		if endLoop(); !isFlushed {
			cancelRequest()
		}
		if publisher.Wait(); isFlushed {
			p.publishBlocks(ctx, server, namespace)
		}
	}
}

func (p *PendingUpload) getInterval() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.header.Path == "" {
		return checkpointInterval
	}
	return announcementInterval
}

func (p *PendingUpload) publishBlocks(ctx context.Context, server BlockPublisher, namespace api.NamespaceID) {
	p.mutex.Lock()
	announcement, blocks := p.header, p.unpublished
	p.unpublished, p.wasAnnounced = nil, p.wasAnnounced || len(blocks) > 0 && announcement.Path != ""
	p.mutex.Unlock()
	for announcement.Blocks = range slices.Chunk(blocks, block.PageLength) {
		if announcement.Path == "" {
			_, _ = server.StagePage(ctx, namespace, announcement.ListClaims())
		} else {
			_ = server.AnnounceBlocks(ctx, namespace, announcement)
		}
	}
}

// Abandon tells the receivers of earlier announcements that no commit will follow. Without it, their prefetches expire.
func (p *PendingUpload) Abandon(ctx context.Context, server BlockPublisher, namespace api.NamespaceID) {
	p.mutex.Lock()
	announcement, wasAnnounced := p.header, p.wasAnnounced
	p.mutex.Unlock()
	if wasAnnounced {
		_ = server.AnnounceBlocks(ctx, namespace, announcement)
	}
}
