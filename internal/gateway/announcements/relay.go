package announcements

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/cluster/clustermap"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	methodRelayAnnouncements rpc.Method = 714

	// With maxBlocksPerMessage blocks and the longest path, an announcement fits a frame.
	maxBlocksPerMessage = 256
	maxOutboxBytes      = 1 << 20
	// A gateway calls each peer at most once in relayInterval.
	relayInterval = 20 * time.Millisecond
	relayTimeout  = 2 * time.Second
)

// Relay passes the announcements of one gateway's devices to the Topics of all gateways. It is safe for concurrent use.
type Relay struct {
	*Topics
	nodeID string
	pool   *rpc.Pool
	getMap func() *clustermap.Map

	outboxMutex sync.Mutex
	// outboxes has a key for each peer whose goroutine runs.
	outboxes map[peer]*outbox
}

type peer struct{ nodeID, address string }

type outbox struct {
	messages []message
	size     int
}

// NewRelay starts to pass the announcements of other gateways to topics.
func NewRelay(runtime *node.Runtime, getMap func() *clustermap.Map, topics *Topics) *Relay {
	rpc.HandleUnary(runtime.Server, methodRelayAnnouncements, func(_ context.Context, body *rpc.Bytes) (rpc.Bytes, error) {
		var messages []message
		if err := json.Unmarshal(*body, &messages); err != nil {
			return nil, rpc.Errorf(rpc.InvalidArgument, "decode announcements: %v", err)
		}
		for _, received := range messages {
			if size := len(received.Encoded); size == 0 || size > devicewire.MaxPayloadSize {
				return nil, rpc.Errorf(rpc.InvalidArgument, "announcement has %d bytes, expected 1 to %d", size, devicewire.MaxPayloadSize)
			}
			topics.enqueueMessage(received)
		}
		return rpc.Bytes{}, nil
	})
	return &Relay{Topics: topics, nodeID: runtime.NodeID, pool: runtime.NewPool(), getMap: getMap, outboxes: map[peer]*outbox{}}
}

// Publish sends a valid announcement that user was allowed to make. It does not block.
func (r *Relay) Publish(namespace api.NamespaceID, user string, announcement api.Announcement) {
	parts := slices.Collect(slices.Chunk(announcement.Blocks, maxBlocksPerMessage))
	if announcement.IsAbandoned() {
		parts = append(parts, nil)
	}
	gateways := r.getMap().ListNodes(clustermap.RoleGateway)
	for _, announcement.Blocks = range parts {
		published := message{Namespace: namespace, User: user, Encoded: wire.AppendAnnouncement(nil, announcement)}
		r.enqueueMessage(published)
		for _, gateway := range gateways {
			if gateway.ID != r.nodeID {
				r.enqueueForPeer(peer{gateway.ID, gateway.Address}, published)
			}
		}
	}
}

func (r *Relay) enqueueForPeer(target peer, published message) {
	r.outboxMutex.Lock()
	defer r.outboxMutex.Unlock()
	if r.outboxes[target] == nil {
		r.outboxes[target] = new(outbox)
		go r.sendOutbox(target)
	}
	if waiting := r.outboxes[target]; waiting.size < maxOutboxBytes {
		waiting.messages, waiting.size = append(waiting.messages, published), waiting.size+len(published.Encoded)
	} else {
		r.DroppedCount.Add(1)
	}
}

// takeMessages empties the outbox of target. After an empty result, the caller's goroutine must end.
func (r *Relay) takeMessages(target peer) []message {
	r.outboxMutex.Lock()
	defer r.outboxMutex.Unlock()
	messages := r.outboxes[target].messages
	if r.outboxes[target] = new(outbox); len(messages) == 0 {
		delete(r.outboxes, target)
	}
	return messages
}

func (r *Relay) sendOutbox(target peer) {
	for messages := r.takeMessages(target); len(messages) > 0; messages = r.takeMessages(target) {
		body, _ := json.Marshal(messages) // Each field has an encoding.
		ctx, cancel := context.WithTimeout(r.ctx, relayTimeout)
		if r.pool.CallNode(ctx, target.nodeID, target.address, methodRelayAnnouncements, rpc.Bytes(body), nil) != nil {
			r.DroppedCount.Add(int64(len(messages)))
		}
		cancel()
		_ = wait.Sleep(r.ctx, relayInterval) // The next call reports the end of ctx.
	}
}
