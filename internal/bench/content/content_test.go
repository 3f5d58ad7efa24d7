package content

import (
	"bytes"
	"compress/gzip"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpliceMatchesAByteSlice(t *testing.T) {
	random, actual := rand.New(rand.NewPCG(1, 2)), New(1, 1000)
	expected := actual.Bytes()
	for range 200 {
		offset, removeCount, inserted := random.IntN(len(expected)+1), random.IntN(40), New(random.Uint64(), random.Int64N(50))
		actual = actual.Splice(int64(offset), int64(removeCount), inserted)
		expected = slices.Replace(expected, offset, min(offset+removeCount, len(expected)), inserted.Bytes()...)
		require.Equal(t, expected, actual.Bytes())
	}
}

func TestContentOfDifferentSeedsIsIncompressible(t *testing.T) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(append(New(1, 8192).Bytes(), New(2, 8192).Bytes()...))
	require.NoError(t, errors.Join(err, writer.Close()))
	require.GreaterOrEqual(t, compressed.Len(), 2*8192)
}

func TestVerifyAtAcceptsOnlyTheExactBytes(t *testing.T) {
	expected := New(7, 200_003)
	verifyBytes := func(data []byte) error {
		return errors.Join(expected.VerifyAt(data[:5], 0), expected.VerifyAt(data[5:], 5))
	}
	data := expected.Bytes()
	require.NoError(t, verifyBytes(data))
	require.ErrorIs(t, expected.VerifyAt(data[1:], 0), ErrMismatch)
	require.ErrorIs(t, verifyBytes(append(expected.Bytes(), 0)), ErrMismatch)
	data[150_000] ^= 1
	require.ErrorIs(t, verifyBytes(data), ErrMismatch)
}
