package descent

import (
	"bytes"
	"compress/gzip"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func computeDataSketches(t testing.TB, data []byte) []Sketch {
	version, err := NewVersion(data, largeBlocks)
	require.NoError(t, err)
	sketches, err := ComputeSketches(version)
	require.NoError(t, err)
	return sketches
}

func TestSketchesSelectEditedContentsAndNoUnrelatedOnes(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	generateData := func(size int) []byte {
		data := make([]byte, size)
		_, _ = source.Read(data)
		return data
	}
	compressData := func(data []byte) []byte {
		var output bytes.Buffer
		writer := gzip.NewWriter(&output)
		_, err := writer.Write(bytes.Map(func(value rune) rune { return 'a' + value%26 }, data))
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		return output.Bytes()
	}
	for size := 300; size < 1<<20; size *= 3 {
		original, offset := generateData(size), random.IntN(size/2)
		edited := slices.Concat(generateData(7), original[:offset], generateData(size/3), original[offset+size/2:])
		for _, encodeData := range []func([]byte) []byte{slices.Clone[[]byte], compressData} {
			sketches := computeDataSketches(t, encodeData(original))
			require.Positive(t, EstimateSimilarity(sketches, computeDataSketches(t, encodeData(edited))), "size %d", size)
			require.Zero(t, EstimateSimilarity(sketches, computeDataSketches(t, encodeData(generateData(size)))), "size %d", size)
		}
	}
}

func BenchmarkComputeSketches(b *testing.B) {
	data := make([]byte, 2*excerptSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	version, err := NewVersion(data, largeBlocks)
	require.NoError(b, err)
	for b.Loop() {
		_, _ = ComputeSketches(version)
	}
}
