package load

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bench/content"
)

func TestBatchVerifierRequiresEachBlockOnceWholeAndInOrder(t *testing.T) {
	expected := &body{content: content.New(1, 20)}
	data := expected.content.Bytes()
	type delivery struct {
		index int
		data  []byte
	}
	first, second := delivery{0, data[:10]}, delivery{1, data[10:]}
	verifyDeliveries := func(deliveries ...delivery) (err error) {
		verifier := batchVerifier{
			refs: block.List{block.New(first.data).Ref, block.New(second.data).Ref}, extents: []extent{{expected, 0}, {expected, 10}},
		}
		for _, next := range deliveries {
			err = errors.Join(err, verifier.verifyNext(next.index, next.data))
		}
		return errors.Join(err, verifier.verifyComplete())
	}
	require.NoError(t, verifyDeliveries(first, second))
	for name, deliveries := range map[string][]delivery{
		"omitted":     {first},
		"repeated":    {first, first, second},
		"reordered":   {second, first},
		"truncated":   {first, {1, data[10:19]}},
		"wrong bytes": {first, {1, first.data}},
		"additional":  {first, second, {2, first.data}},
	} {
		require.ErrorIs(t, verifyDeliveries(deliveries...), content.ErrMismatch, name)
	}
}
