package client

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/base/devicewire"
)

func TestSubscriptionPrecedesRequestsThatExhaustTheCredit(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		// isWriting keeps the messages in the queue, as a slow link does.
		c := &channel{streams: map[uint32]*channelStream{}, credit: devicewire.InitialCredit, isWriting: true, isSuspected: true, timer: time.NewTimer(time.Hour)}
		for len(c.waiting) == 0 {
			bodySize := random.IntN(1 << random.IntN(21))
			c.openStream(&channelStream{message: devicewire.Message{Head: []byte("save")}, cost: devicewire.RequestOverhead + bodySize, onUpdate: func() {}})
		}
		watch := &channelStream{message: devicewire.Message{Head: []byte("watch")}, cost: devicewire.RequestOverhead, isWatch: true, onUpdate: func() {}}
		c.openStream(watch)
		require.GreaterOrEqual(t, c.credit, 0, "seed %d", seed)
		expected := devicewire.AppendFrame(nil, devicewire.KindOpen, watch.message.StreamID, []byte("watch"))
		require.Equal(t, expected, c.queue.AppendBatch(nil)[:len(expected)], "seed %d", seed)
	}
}
