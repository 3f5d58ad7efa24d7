// Package announcements carries each api.Announcement to the devices that watch its namespace, on every gateway.
// Nothing is stored or repeated: an announcement that exceeds a bound, or meets a failure, is dropped.
//
// A user receives an announcement only if a linearizable read has shown that user as a member after the announcement was made.
// A gateway writes at most framesPerSecond frames, so the announcements of a namespace with many devices share frames.
package announcements

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

const (
	framesPerSecond, frameBurst = 4000, 64
	// Listing membersPerFrame members costs about as much as one frame.
	membersPerFrame = 32
	// maxPendingBytes bounds the announcements that wait for one namespace. It holds 1,400 blocks.
	maxPendingBytes = 4 * devicewire.MaxPayloadSize
	// maxPendingTopics bounds the namespaces that have waiting announcements.
	maxPendingTopics = 1024
	listTimeout      = 2 * time.Second
)

// Sink is the subscription of one device to one namespace.
type Sink interface {
	// SendAnnouncements reports whether payload was queued. It neither blocks nor keeps payload.
	SendAnnouncements(payload []byte) bool
}

// message is one encoded announcement, which fits a frame.
type message struct {
	Namespace api.NamespaceID `json:"namespace"`
	User      string          `json:"user"`
	Encoded   []byte          `json:"encoded"`
}

// Topics delivers announcements to the subscriptions of one gateway. It is safe for concurrent use.
type Topics struct {
	// SentCount counts the frames sent to devices. DroppedCount counts the announcements and frames that were dropped.
	SentCount, DroppedCount atomic.Int64

	ctx     context.Context
	config  TopicsConfig
	limiter *rate.Limiter

	mutex       sync.Mutex
	subscribers map[api.NamespaceID]map[Sink]string // The values are user names.
	// pending has a key for each namespace whose goroutine runs.
	pending map[api.NamespaceID]*batch
}

// TopicsConfig holds the dependencies of Topics.
type TopicsConfig struct {
	// ListMembers is a linearizable read on behalf of user.
	ListMembers func(ctx context.Context, namespace api.NamespaceID, user string) ([]api.Member, error)
	// IsBusy reports that the gateway is overloaded, or delivers entries late. It must not block.
	IsBusy func() bool
}

// batch holds concatenated announcements, the last of which user has made.
type batch struct {
	payloads [][]byte
	size     int
	user     string
}

func (b *batch) addMessage(added message) {
	if last := len(b.payloads) - 1; last >= 0 && len(b.payloads[last])+len(added.Encoded) <= devicewire.MaxPayloadSize {
		b.payloads[last] = append(b.payloads[last], added.Encoded...)
	} else {
		b.payloads = append(b.payloads, slices.Clone(added.Encoded))
	}
	b.size, b.user = b.size+len(added.Encoded), added.User
}

// NewTopics returns Topics whose deliveries stop when ctx ends.
func NewTopics(ctx context.Context, config TopicsConfig) *Topics {
	return &Topics{
		ctx: ctx, config: config, limiter: rate.NewLimiter(framesPerSecond, frameBurst),
		subscribers: map[api.NamespaceID]map[Sink]string{}, pending: map[api.NamespaceID]*batch{},
	}
}

// Subscribe passes the announcements of namespace to sink, a subscription of user, until unsubscribe is called.
func (t *Topics) Subscribe(namespace api.NamespaceID, user string, sink Sink) (unsubscribe func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.subscribers[namespace] == nil {
		t.subscribers[namespace] = map[Sink]string{}
	}
	t.subscribers[namespace][sink] = user
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if delete(t.subscribers[namespace], sink); len(t.subscribers[namespace]) == 0 {
			delete(t.subscribers, namespace)
		}
	}
}

func (t *Topics) enqueueMessage(received message) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch waiting := t.pending[received.Namespace]; {
	case len(t.subscribers[received.Namespace]) == 0:
	case waiting == nil && len(t.pending) < maxPendingTopics:
		t.pending[received.Namespace] = new(batch)
		t.pending[received.Namespace].addMessage(received)
		go t.deliverPending(received.Namespace)
	case waiting != nil && waiting.size < maxPendingBytes:
		waiting.addMessage(received)
	default:
		t.DroppedCount.Add(1)
	}
}

// takeBatch returns the waiting announcements of namespace and its subscribers. After a nil batch, the caller's goroutine must end.
func (t *Topics) takeBatch(namespace api.NamespaceID) (*batch, map[Sink]string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	taken := t.pending[namespace]
	if taken.size == 0 {
		delete(t.pending, namespace)
		return nil, nil
	}
	t.pending[namespace] = new(batch)
	return taken, maps.Clone(t.subscribers[namespace])
}

func (t *Topics) deliverPending(namespace api.NamespaceID) {
	for taken, subscribers := t.takeBatch(namespace); taken != nil; taken, subscribers = t.takeBatch(namespace) {
		isMember := t.listMembers(namespace, taken.user)
		for sink, user := range subscribers {
			for _, payload := range taken.payloads {
				if isMember[user] && t.limiter.Wait(t.ctx) == nil && !t.config.IsBusy() && sink.SendAnnouncements(payload) {
					t.SentCount.Add(1)
				} else {
					t.DroppedCount.Add(1)
				}
			}
		}
	}
}

// listMembers returns no member after a failure.
func (t *Topics) listMembers(namespace api.NamespaceID, user string) map[string]bool {
	if t.limiter.Wait(t.ctx) != nil || t.config.IsBusy() {
		return nil
	}
	ctx, cancel := context.WithTimeout(t.ctx, listTimeout)
	defer cancel()
	members, err := t.config.ListMembers(ctx, namespace, user)
	if err != nil {
		return nil
	}
	isMember := make(map[string]bool, len(members))
	for index, member := range members {
		if isMember[member.User] = true; (index+1)%membersPerFrame == 0 && t.limiter.Wait(t.ctx) != nil {
			return nil
		}
	}
	return isMember
}
