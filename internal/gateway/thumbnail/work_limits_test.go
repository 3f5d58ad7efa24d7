package thumbnail

import (
	"bytes"
	"compress/zlib"
	"context"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

type tiffField struct {
	Tag, Type    uint16
	Count, Value uint32
}

func appendLittleEndian(t testing.TB, encoded []byte, values ...any) []byte {
	for _, value := range values {
		var err error
		encoded, err = binary.Append(encoded, binary.LittleEndian, value)
		require.NoError(t, err)
	}
	return encoded
}

// encodeTIFF places data at offset 8, and the first directory after it.
func encodeTIFF(t testing.TB, data []byte, fields ...tiffField) []byte {
	return appendLittleEndian(t, []byte("II*\x00"), uint32(8+len(data)), data, uint16(len(fields)), fields, uint32(0))
}

func addPNGChunk(encodedPNG []byte, chunkType string, data []byte) []byte {
	const headerEnd = 33
	body := append([]byte(chunkType), data...)
	return slices.Concat(encodedPNG[:headerEnd], binary.BigEndian.AppendUint32(nil, uint32(len(data))),
		binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)), encodedPNG[headerEnd:])
}

// expiringContext ends once its error has been requested remainingCheckCount times.
type expiringContext struct {
	context.Context
	cancel              context.CancelCauseFunc
	remainingCheckCount int
}

func (c *expiringContext) Err() error {
	if c.remainingCheckCount--; c.remainingCheckCount < 0 {
		c.cancel(errDecodingTimeout)
	}
	return c.Context.Err()
}

// It is the regression test of X223. The tiles share one stream, so a decoder that buffers the file needs only a few reads.
func TestTimeoutEndsDecodingBetweenTheTilesOfATIFF(t *testing.T) {
	const tileCount, tileEdge = 100, 16
	var tile bytes.Buffer
	compressor := zlib.NewWriter(&tile)
	_, err := compressor.Write(make([]byte, tileEdge*tileEdge))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	data := appendLittleEndian(t, nil, slices.Repeat([]uint32{8 + 8*tileCount}, tileCount), slices.Repeat([]uint32{uint32(tile.Len())}, tileCount), tile.Bytes())
	encoded := encodeTIFF(t, data, tiffField{256, 4, 1, 1}, tiffField{257, 4, 1, tileEdge * tileCount}, tiffField{258, 3, 1, 8}, tiffField{259, 3, 1, 8},
		tiffField{262, 3, 1, 1}, tiffField{322, 4, 1, tileEdge}, tiffField{323, 4, 1, tileEdge}, tiffField{324, 4, tileCount, 8}, tiffField{325, 4, tileCount, 8 + 4*tileCount})
	_, err = renderImage(t.Context(), encoded, api.MinThumbnailSize)
	require.NoError(t, err)

	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	_, err = renderImage(&expiringContext{ctx, cancel, tileCount / 2}, encoded, api.MinThumbnailSize)
	require.ErrorIs(t, err, errDecodingTimeout)
}

// It is the regression test of X303. A reader that follows the pointers allocates for each field that it visits.
func TestOrientationIsReadWithoutVisitingOtherDirectories(t *testing.T) {
	const pointerCount, fieldCount, subdirectoriesTag = 100, 1000, 0x014a
	data := appendLittleEndian(t, nil, slices.Repeat([]uint32{8 + 4*pointerCount}, pointerCount), uint16(fieldCount), slices.Repeat([]tiffField{{0x7777, 4, 60_000, 0}}, fieldCount))
	encoded := addPNGChunk(encodeQuadrants(t, "png", 8, 8), "eXIf", encodeTIFF(t, data, tiffField{subdirectoriesTag, 4, pointerCount, 8}, tiffField{0x0112, 3, 1, 6}))
	require.Less(t, testing.AllocsPerRun(1, func() { require.Equal(t, 6, readOrientation(encoded, "png")) }), float64(fieldCount))
}

func encodeOrientedContainers(t testing.TB) map[string][]byte {
	exif := encodeTIFF(t, nil, tiffField{256, 4, 1, 1}, tiffField{0x0112, 3, 1, 6})
	chunks := appendLittleEndian(t, []byte("WEBPVP8L"), uint32(3), []byte("odd\x00EXIF"), uint32(len(exif)), exif)
	jpeg := addOrientation(encodeQuadrants(t, "jpeg", 8, 8), 6)
	return map[string][]byte{
		"tiff": exif, "png": addPNGChunk(encodeQuadrants(t, "png", 8, 8), "eXIf", exif),
		"jpeg": slices.Concat(jpeg[:2], []byte("\xff\xe1\x00\x05XMP\xff"), jpeg[2:]), "webp": appendLittleEndian(t, []byte("RIFF"), uint32(len(chunks)), chunks),
	}
}

func TestOrientationIsFoundInEachContainer(t *testing.T) {
	for format, encoded := range encodeOrientedContainers(t) {
		require.Equal(t, 6, readOrientation(encoded, format), format)
		for length := range encoded {
			require.Contains(t, []int{1, 6}, readOrientation(encoded[:length:length], format), "%s of %d bytes", format, length)
		}
	}
}

func FuzzReadOrientation(f *testing.F) {
	for format, encoded := range encodeOrientedContainers(f) {
		f.Add(encoded, format)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, format string) {
		require.InDelta(t, 4.5, readOrientation(encoded, format), 3.5)
	})
}
