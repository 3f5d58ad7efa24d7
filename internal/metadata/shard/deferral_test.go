package shard

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

type replyRecorder struct{ replies []rpc.Marshaler }

func (r *replyRecorder) Reply(response rpc.Marshaler, _ error) {
	r.replies = append(r.replies, response)
}

func (*replyRecorder) Release() {}

func TestDeferredCommandsAreProposedAgainAndAnsweredOnce(t *testing.T) {
	const commandCount = 40
	var proposals []func()
	// Each batch executes only its first command, whose result has the command's only byte as its seq.
	propose := func(build func() []byte, done func(any, error)) {
		proposals = append(proposals, func() {
			entry := build()
			results := []*journalpb.Result{{Seq: uint64(entry[0])}}
			for range entry[1:] {
				results = append(results, &journalpb.Result{Refusal: &journalpb.Refusal{Code: "deferred"}})
			}
			done(appliedBatch{results: results}, nil)
		})
	}
	encodeBatch := func(batch []pendingCommand) []byte {
		commands := convertAll(batch, func(command pendingCommand) []byte { return command.encoded })
		return convertAll(commands, func(command []byte) byte { return command[0] })
	}
	shardProposer := newProposer(propose, encodeBatch, newServiceMetrics(prometheus.NewRegistry()))
	recorders := make([]replyRecorder, commandCount)
	for index := range recorders {
		require.NoError(t, shardProposer.submitCommand(uint64(index%3), pendingCommand{encoded: []byte{byte(index)}, cost: 8, requester: &recorders[index]}))
	}
	for index := 0; index < len(proposals); index++ {
		proposals[index]()
	}
	for index, recorder := range recorders {
		require.Equal(t, []rpc.Marshaler{&journalpb.Result{Seq: uint64(index)}}, recorder.replies)
	}
}
