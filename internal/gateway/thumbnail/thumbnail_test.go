package thumbnail

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"image"
	"image/color"
	"image/draw"
	"image/gif"
	"image/jpeg"
	"image/png"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/image/bmp"
	"golang.org/x/image/tiff"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

var encoders = map[string]func(io.Writer, image.Image) error{
	"jpeg": func(output io.Writer, source image.Image) error { return jpeg.Encode(output, source, nil) },
	"gif": func(output io.Writer, source image.Image) error {
		return gif.Encode(output, source, &gif.Options{Drawer: draw.Src})
	},
	"tiff": func(output io.Writer, source image.Image) error { return tiff.Encode(output, source, nil) },
	"png":  png.Encode,
	"bmp":  bmp.Encode,
}

// encodeQuadrants returns an image whose upper quadrants are red and green, and whose lower ones are blue and black.
func encodeQuadrants(t testing.TB, format string, width, height int) []byte {
	source := image.NewRGBA(image.Rect(0, 0, width, height))
	for index, fill := range []color.RGBA{{R: 255, A: 255}, {G: 255, A: 255}, {B: 255, A: 255}, {A: 255}} {
		quadrant := image.Rect(0, 0, width/2, height/2).Add(image.Pt(index%2*width/2, index/2*height/2))
		draw.Draw(source, quadrant, image.NewUniform(fill), image.Point{}, draw.Src)
	}
	var output bytes.Buffer
	require.NoError(t, encoders[format](&output, source))
	return output.Bytes()
}

// describeQuadrants returns the dimensions, and the dominant channel of each quadrant.
func describeQuadrants(t *testing.T, thumbnail Image) string {
	decoded, format, err := image.Decode(bytes.NewReader(thumbnail.Data))
	require.NoError(t, err)
	require.Equal(t, "image/"+format, thumbnail.MediaType)
	size := decoded.Bounds().Size()
	description := fmt.Sprintf("%dx%d ", size.X, size.Y)
	for index := range 4 {
		red, green, blue, _ := decoded.At(size.X*(1+index%2*2)/4, size.Y*(1+index/2*2)/4).RGBA()
		description += string("-RGB"[1+slices.IndexFunc([]uint32{red, green, blue}, func(value uint32) bool { return value > 0x8000 })])
	}
	return description
}

func newRequest(encoded []byte) Request {
	return Request{
		Key: Key{ContentID: block.Sum(encoded), Size: api.MinThumbnailSize}, SourceBytes: int64(len(encoded)),
		ReadRange: func(_ context.Context, start, end int64, output io.Writer) error {
			_, err := output.Write(encoded[start:end])
			return err
		},
	}
}

func addOrientation(encodedJPEG []byte, orientation byte) []byte {
	exif := []byte("\xff\xe1\x00\x22Exif\x00\x00MM\x00\x2a\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00")
	return slices.Concat(encodedJPEG[:2], exif, []byte{orientation, 0, 0, 0, 0, 0, 0}, encodedJPEG[2:])
}

func TestFormatsAreScaled(t *testing.T) {
	for format := range encoders {
		thumbnail, err := NewService().GetImage(t.Context(), newRequest(encodeQuadrants(t, format, 600, 60)))
		require.NoError(t, err, format)
		assert.Equal(t, "128x13 RGB-", describeQuadrants(t, thumbnail), format)
	}
}

func TestOrientationIsApplied(t *testing.T) {
	encoded := encodeQuadrants(t, "jpeg", 64, 32)
	for orientation, expected := range []string{
		"64x32 RGB-", "64x32 RGB-", "64x32 GR-B", "64x32 -BGR", "64x32 B-RG", "32x64 RBG-", "32x64 BR-G", "32x64 -GBR", "32x64 G-RB", "64x32 RGB-",
	} {
		thumbnail, err := NewService().GetImage(t.Context(), newRequest(addOrientation(encoded, byte(orientation))))
		require.NoError(t, err)
		assert.Equal(t, expected, describeQuadrants(t, thumbnail), "orientation %d", orientation)
	}
}

func TestTransparencyIsKept(t *testing.T) {
	var encoded bytes.Buffer
	require.NoError(t, png.Encode(&encoded, image.NewNRGBA(image.Rect(0, 0, 1, 1000))))
	thumbnail, err := NewService().GetImage(t.Context(), newRequest(encoded.Bytes()))
	require.NoError(t, err)
	require.Equal(t, "image/png", thumbnail.MediaType)
	require.Equal(t, "1x128 ----", describeQuadrants(t, thumbnail))
}

func setPNGDimensions(encoded []byte, width, height uint32) []byte {
	binary.BigEndian.PutUint32(encoded[16:], width)
	binary.BigEndian.PutUint32(encoded[20:], height)
	binary.BigEndian.PutUint32(encoded[29:], crc32.ChecksumIEEE(encoded[12:29]))
	return encoded
}

func TestBadSourcesAreRefusedAfterTheirHeader(t *testing.T) {
	progressive := encodeQuadrants(t, "jpeg", 8, 8)
	copy(progressive[bytes.Index(progressive, []byte{0xff, 0xc0}):], "\xff\xc2\x00\x11\x08\x18\x00\x18\x00") // 6144 x 6144
	manyScans := bytes.Replace(encodeQuadrants(t, "jpeg", 8, 8), []byte{0xff, 0xc0}, []byte{0xff, 0xc2}, 1)
	manyScans = append(manyScans, bytes.Repeat([]byte{0xff, 0xda}, 1000)...)
	for name, testCase := range map[string]struct {
		prefix      []byte
		sourceBytes int64
		expected    api.Code
	}{
		"empty":            {nil, 0, api.CodeInvalidRequest},
		"text":             {[]byte("<svg/>"), MaxSourceBytes, api.CodeInvalidRequest},
		"truncated":        {encodeQuadrants(t, "png", 64, 64), 60, api.CodeInvalidRequest},
		"too many scans":   {manyScans, int64(len(manyScans)), api.CodeTooLarge},
		"too many bytes":   {nil, MaxSourceBytes + 1, api.CodeTooLarge},
		"too many pixels":  {setPNGDimensions(encodeQuadrants(t, "png", 8, 8), 100_000, 100_000), MaxSourceBytes, api.CodeTooLarge},
		"progressive JPEG": {progressive, MaxSourceBytes, api.CodeTooLarge},
	} {
		service, request, readCount := NewService(), newRequest(append(testCase.prefix, make([]byte, headerBytes)...)), 0
		readRange := request.ReadRange
		request.SourceBytes, request.ReadRange = testCase.sourceBytes, func(ctx context.Context, start, end int64, output io.Writer) error {
			readCount++
			require.LessOrEqual(t, end, int64(headerBytes), name)
			return readRange(ctx, start, end, output)
		}
		for range 2 {
			_, err := service.GetImage(t.Context(), request)
			assert.Equal(t, testCase.expected, api.GetCode(err), "%s: %v", name, err)
		}
		assert.LessOrEqual(t, readCount, 1, name)
	}
}

func TestLongMetadataDoesNotLowerThePixelLimit(t *testing.T) {
	encoded := encodeQuadrants(t, "jpeg", 8, 8)
	comment := append([]byte{0xff, 0xfe, 0xff, 0xff}, bytes.Repeat([]byte{0xff, 0xc2, 0}, 0x8000)[:0xffff-2]...)
	require.True(t, isSequentialJPEG(slices.Concat(encoded[:2], comment, comment, encoded[2:])))
}

func TestFailedReadIsNotCached(t *testing.T) {
	service, request := NewService(), newRequest(encodeQuadrants(t, "png", 8, 8))
	failing, expectedError := request, errors.New("injected read error")
	failing.ReadRange = func(context.Context, int64, int64, io.Writer) error { return expectedError }
	_, err := service.GetImage(t.Context(), failing)
	require.ErrorIs(t, err, expectedError)
	for _, next := range []Request{request, failing} {
		_, err = service.GetImage(t.Context(), next)
		require.NoError(t, err)
	}
}

func TestWorkersAndQueuesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 2 * maxQueueLength
		service, request := NewService(), newRequest(encodeQuadrants(t, "png", 8, 8))
		readRange, unblocked := request.ReadRange, make(chan struct{})
		var readCount, refusalCount atomic.Int32
		request.ReadRange = func(ctx context.Context, start, end int64, output io.Writer) error {
			readCount.Add(1)
			<-unblocked
			return readRange(ctx, start, end, output)
		}
		var requests sync.WaitGroup
		for range requestCount {
			requests.Go(func() {
				if _, err := service.GetImage(t.Context(), request); err != nil && assert.Equal(t, api.CodeOverloaded, api.GetCode(err)) {
					refusalCount.Add(1)
				}
			})
			synctest.Wait()
		}
		close(unblocked)
		requests.Wait()
		require.LessOrEqual(t, readCount.Load(), int32(maxWorkerCount))
		require.EqualValues(t, requestCount-maxQueueLength-readCount.Load(), refusalCount.Load())
	})
}

func TestCacheEvictsBySize(t *testing.T) {
	service, data := NewService(), make([]byte, 1<<20)
	for index := range 200 {
		service.storeResult(Key{Size: index / 2}, result{image: Image{Data: data}})
	}
	require.Equal(t, maxCacheBytes/len(data)-1, service.cache.Len())
}

func FuzzGetImage(f *testing.F) {
	for format := range encoders {
		f.Add(encodeQuadrants(f, format, 8, 8))
	}
	f.Add(addOrientation(encodeQuadrants(f, "jpeg", 8, 8), 6))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		thumbnail, err := NewService().GetImage(t.Context(), newRequest(encoded))
		if err != nil {
			require.Contains(t, []api.Code{api.CodeInvalidRequest, api.CodeTooLarge}, api.GetCode(err), err)
		} else {
			describeQuadrants(t, thumbnail)
		}
	})
}

// BenchmarkRenderPhoto renders a noisy JPEG of 24 megapixels.
func BenchmarkRenderPhoto(b *testing.B) {
	source, random := image.NewYCbCr(image.Rect(0, 0, 6000, 4000), image.YCbCrSubsampleRatio420), rand.New(rand.NewPCG(1, 2))
	for index := range source.Y {
		source.Y[index] = byte(index%6000/30 + random.IntN(24))
	}
	var encoded bytes.Buffer
	require.NoError(b, jpeg.Encode(&encoded, source, &jpeg.Options{Quality: 90}))
	b.SetBytes(int64(encoded.Len()))
	b.ReportAllocs()
	for b.Loop() {
		_, err := renderImage(b.Context(), encoded.Bytes(), api.DefaultThumbnailSize)
		require.NoError(b, err)
	}
}
