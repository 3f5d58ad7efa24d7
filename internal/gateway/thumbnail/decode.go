package thumbnail

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"image"
	"image/color"
	_ "image/gif" // The blank imports register decoders.

	_ "golang.org/x/image/bmp"
	"golang.org/x/image/tiff"
	_ "golang.org/x/image/webp"

	"github.com/tessera-drive/tessera/api"
)

// header describes an encoded image.
type header struct {
	image.Config
	format string
}

func newFormatProblem(err error) error {
	if errors.Is(err, image.ErrFormat) {
		return api.NewProblem(api.CodeInvalidRequest, "the file is not a JPEG, PNG, GIF, WebP, BMP or TIFF image")
	}
	return api.NewProblem(api.CodeInvalidRequest, "the image is malformed or of an unsupported variant: %v", err)
}

// decodeHeader reads a prefix of an image, and allocates nothing for its pixels.
func decodeHeader(encoded []byte) (decoded header, err error) {
	decoded.Config, decoded.format, err = image.DecodeConfig(bytes.NewReader(encoded))
	if err == nil && (decoded.Width <= 0 || decoded.Height <= 0) {
		err = errors.New("its width or height is 0")
	}
	return decoded, err
}

// estimateBytesPerPixel covers the decoded image and the decoder's temporary copy of it.
func (h header) estimateBytesPerPixel(encoded []byte) int64 {
	const imageBytes, coefficientBytes = 8, 4
	switch {
	case h.format == "jpeg" && !isSequentialJPEG(encoded):
		if h.ColorModel == color.CMYKModel {
			return imageBytes + 4*coefficientBytes
		}
		return imageBytes + 3*coefficientBytes
	case h.format == "tiff" || h.ColorModel == color.RGBA64Model || h.ColorModel == color.NRGBA64Model || h.ColorModel == color.Gray16Model:
		return 2 * imageBytes
	default:
		return imageBytes
	}
}

// isSequentialJPEG is false for a progressive image, whose coefficients the decoder keeps, and for irregular markers.
func isSequentialJPEG(encoded []byte) bool {
	const baselineFrame, extendedFrame, huffmanTable, quantizationTable, restartInterval, firstApplication, comment = 0xc0, 0xc1, 0xc4, 0xdb, 0xdd, 0xe0, 0xfe
	for offset := 2; offset+4 <= len(encoded) && encoded[offset] == 0xff; offset += 2 + int(binary.BigEndian.Uint16(encoded[offset+2:])) {
		marker := encoded[offset+1]
		if marker != huffmanTable && marker != quantizationTable && marker != restartInterval && (marker < firstApplication || marker > comment) {
			return marker == baselineFrame || marker == extendedFrame
		}
	}
	return false
}

// checkScanCount refuses a progressive JPEG with far more scans than encoders write. Each is a pass over all pixels.
func (h header) checkScanCount(encoded []byte) error {
	const maxScanCount, startOfScan = 256, "\xff\xda"
	if h.format != "jpeg" || isSequentialJPEG(encoded) {
		return nil
	}
	if scanCount := bytes.Count(encoded, []byte(startOfScan)); scanCount > maxScanCount {
		return api.NewProblem(api.CodeTooLarge, "the progressive JPEG has %d scans, the limit for a thumbnail is %d", scanCount, maxScanCount)
	}
	return nil
}

// decodeImage stops once ctx ends.
func decodeImage(ctx context.Context, encoded []byte) (source image.Image, format string, err error) {
	header, err := decodeHeader(encoded)
	if err != nil {
		return nil, "", err
	}
	reader := contextReader{ctx, bytes.NewReader(encoded)}
	if header.format != "tiff" {
		return image.Decode(reader)
	}
	// image.Decode hides ReadAt. The decoder would then buffer the file, and decode any number of tiles without a read.
	source, err = tiff.Decode(reader)
	return source, header.format, err
}

// contextReader stops a decoder once ctx ends.
type contextReader struct {
	ctx    context.Context
	reader *bytes.Reader
}

func (r contextReader) Read(buffer []byte) (int, error) {
	const maxReadBytes = 512 // A few bytes of a progressive JPEG can stand for a pass over all pixels.
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.reader.Read(buffer[:min(len(buffer), maxReadBytes)])
}

func (r contextReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.reader.ReadAt(buffer, offset)
}
