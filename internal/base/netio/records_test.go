package netio

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type sizeRecorder []int

func (r *sizeRecorder) Write(data []byte) (int, error) {
	*r = append(*r, len(data))
	return len(data), nil
}

func TestOnlyBulkMessagesUseFullRecords(t *testing.T) {
	for size, expected := range map[int]sizeRecorder{
		100: {100}, 2*SmallRecordSize + 1: {SmallRecordSize, SmallRecordSize, 1}, smallMessageSize + 1: {smallMessageSize + 1},
	} {
		var sizes sizeRecorder
		count, err := LimitRecordSize(&sizes, int64(size)).Write(make([]byte, size))
		require.NoError(t, err)
		require.Equal(t, size, count)
		require.Equal(t, expected, sizes)
	}
}
