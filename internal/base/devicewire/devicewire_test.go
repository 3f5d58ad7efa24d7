package devicewire

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

type frame struct {
	Header
	payload []byte
}

// parseFrames returns the frames before the first error.
func parseFrames(data []byte) (frames []frame) {
	for reader := (Reader{Source: bytes.NewReader(data)}); ; {
		header, err := reader.ReadHeader()
		payload := make([]byte, header.Length)
		if err != nil || reader.ReadPayload(payload) != nil {
			return frames
		}
		frames = append(frames, frame{header, payload})
	}
}

func FuzzParsedFramesEncodeToTheirInput(f *testing.F) {
	f.Add(AppendFrame(AppendNumber(nil, KindCredit, 0, 7), KindOpen, 1, (&RequestHead{BodySize: 3, Method: "GET", Path: "/v1/me"}).AppendTo(nil)))
	f.Add(AppendFrame(nil, KindOpen, 1, (&ResponseHead{Status: 200, HistoryID: "history"}).AppendTo(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded []byte
		for _, parsed := range parseFrames(data) {
			require.LessOrEqual(t, parsed.Length, MaxPayloadSize)
			encoded = AppendFrame(encoded, parsed.Kind, parsed.StreamID, parsed.payload)
			if parsed.Kind == KindCredit {
				require.GreaterOrEqual(t, ParseCredit(parsed.payload), 0)
			}
			if head, err := ParseRequestHead(parsed.payload); err == nil {
				require.Equal(t, parsed.payload, head.AppendTo(nil))
				require.LessOrEqual(t, head.GetCost(), InitialCredit)
			}
			if head, err := ParseResponseHead(parsed.payload); err == nil {
				require.Equal(t, parsed.payload, head.AppendTo(nil))
			}
		}
		require.True(t, bytes.HasPrefix(data, encoded))
	})
}

func TestQueueSendsEveryMessageWholeAndUrgentOnesFirst(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var queue Queue
		messages, expected, sentCount := map[uint32]*Message{}, map[uint32][]byte{}, 0
		for id := range uint32(1 + random.IntN(6)) {
			message := &Message{StreamID: id, Head: []byte("head"), IsFinal: true, IsUrgent: random.IntN(3) == 0, OnSent: func() { sentCount++ }}
			expected[id] = []byte("head")
			for index := range random.IntN(4) {
				part := bytes.Repeat([]byte{byte(index)}, random.IntN(3)*random.IntN(3*MaxPayloadSize))
				message.Parts, expected[id] = append(message.Parts, part), append(expected[id], part...)
			}
			messages[id] = message
			queue.Push(message)
		}
		actual, hasSentNormal, endCount := map[uint32][]byte{}, false, 0
		for !queue.IsEmpty() {
			batch := queue.AppendBatch(nil)
			require.LessOrEqual(t, len(batch), BatchSize)
			for _, parsed := range parseFrames(batch) {
				isUrgent := messages[parsed.StreamID].IsUrgent
				require.False(t, isUrgent && hasSentNormal)
				hasSentNormal, actual[parsed.StreamID] = !isUrgent, append(actual[parsed.StreamID], parsed.payload...)
				if parsed.Kind == KindEnd {
					endCount++
				}
			}
		}
		require.Equal(t, expected, actual)
		require.Equal(t, []int{len(messages), len(messages)}, []int{sentCount, endCount})
	}
}

func TestShortMessageOvertakesALongOne(t *testing.T) {
	var queue Queue
	long, short := &Message{StreamID: 1, Parts: [][]byte{make([]byte, MaxBodySize)}}, &Message{StreamID: 2, Parts: [][]byte{{1}}}
	queue.Push(long)
	queue.Push(short)
	queue.AppendBatch(nil)
	require.True(t, long.IsQueued())
	require.False(t, short.IsQueued())
}
