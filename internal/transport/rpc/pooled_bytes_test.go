package rpc

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
	"github.com/tessera-drive/tessera/internal/testing/simnet"
)

func TestPooledRepliesArriveIntactWhileTheirBuffersAreRecycled(t *testing.T) {
	runSimulated(t, func(t *testing.T, _ *simnet.Network, server *Server, pool *Pool) {
		const methodRepeat, prefixSize = 999, 48
		generateReply := func(seed byte) []byte { return bytes.Repeat([]byte{seed}, 1000<<(seed%8)) }
		server.Handle(methodRepeat, func(request *Request) {
			reply := generateReply(request.Body[0])
			buffer := bufferpool.Get(prefixSize + len(reply))
			copy(buffer[prefixSize:], reply)
			request.Reply(&PooledBytes{Bytes: buffer[prefixSize:], Buffer: buffer}, nil)
		})
		var callers sync.WaitGroup
		for seed := range byte(64) {
			callers.Go(func() {
				for range 5 {
					var reply Bytes
					assert.NoError(t, pool.Call(t.Context(), "server", methodRepeat, Bytes{seed}, &reply))
					assert.True(t, bytes.Equal(generateReply(seed), reply), "reply to seed %d differs", seed)
				}
			})
		}
		callers.Wait()
	})
}
