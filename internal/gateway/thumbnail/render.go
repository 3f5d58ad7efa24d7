package thumbnail

import (
	"bytes"
	"context"
	"image"
	"image/jpeg"
	"image/png"

	"golang.org/x/image/draw"

	"github.com/tessera-drive/tessera/api"
)

const jpegQuality = 85

// getSampledSize is the size to which an image is first reduced by sampling, which costs nothing for the skipped pixels.
func getSampledSize(size int) int { return min(4*size, 2*api.MaxThumbnailSize) }

// estimateScalingBytes covers the sampled image and the four float64 values per pixel of draw.Kernel.
func estimateScalingBytes(size int) int64 {
	sampledSize := int64(getSampledSize(size))
	return sampledSize * (4*sampledSize + 32*int64(size))
}

// renderImage returns an upright thumbnail without the metadata of its source.
func renderImage(ctx context.Context, encoded []byte, size int) (Image, error) {
	source, format, err := decodeImage(ctx, encoded)
	if ctx.Err() != nil {
		return Image{}, context.Cause(ctx)
	} else if err != nil {
		return Image{}, newFormatProblem(err)
	}
	scaled := scaleImage(draw.CatmullRom, scaleImage(draw.ApproxBiLinear, source, getSampledSize(size)), size)
	upright := applyOrientation(scaled, readOrientation(encoded, format))
	var output bytes.Buffer
	mediaType := "image/png"
	if upright.Opaque() {
		mediaType, err = "image/jpeg", jpeg.Encode(&output, upright, &jpeg.Options{Quality: jpegQuality})
	} else {
		err = png.Encode(&output, upright)
	}
	return Image{MediaType: mediaType, Data: bytes.Clone(output.Bytes())}, err
}

// scaleImage keeps the aspect ratio, and never enlarges.
func scaleImage(scaler draw.Scaler, source image.Image, size int) *image.RGBA {
	width, height := source.Bounds().Dx(), source.Bounds().Dy()
	if longerEdge := max(width, height); longerEdge > size {
		scaleEdge := func(edge int) int {
			return max(1, int((int64(edge)*int64(size)+int64(longerEdge)/2)/int64(longerEdge)))
		}
		width, height = scaleEdge(width), scaleEdge(height)
	}
	scaled := image.NewRGBA(image.Rect(0, 0, width, height))
	scaler.Scale(scaled, scaled.Rect, source, source.Bounds(), draw.Src, nil)
	return scaled
}

// applyOrientation transforms stored pixels as an EXIF orientation from 1 to 8 prescribes.
func applyOrientation(stored *image.RGBA, orientation int) *image.RGBA {
	if orientation == 1 {
		return stored
	}
	isTransposed := orientation >= 5
	flipsX := orientation == 2 || orientation == 3 || orientation == 6 || orientation == 7
	flipsY := orientation == 3 || orientation == 4 || orientation == 7 || orientation == 8
	width, height := stored.Rect.Dx(), stored.Rect.Dy()
	if isTransposed {
		width, height = height, width
	}
	upright := image.NewRGBA(image.Rect(0, 0, width, height))
	for y := range height {
		for x := range width {
			storedX, storedY := x, y
			if flipsX {
				storedX = width - 1 - x
			}
			if flipsY {
				storedY = height - 1 - y
			}
			if isTransposed {
				storedX, storedY = storedY, storedX
			}
			upright.SetRGBA(x, y, stored.RGBAAt(storedX, storedY))
		}
	}
	return upright
}
