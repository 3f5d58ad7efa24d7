package masschange

import (
	"path"
	"slices"
	"strings"
)

// HeaderBytes is the length of the header that HasMediaSignature examines.
const HeaderBytes = 8

type signature struct {
	offset   int
	prefixes []string
}

var (
	tiffSignature      = signature{0, []string{"II*\x00", "MM\x00*", "II+\x00", "MM\x00+"}}
	jpegSignature      = signature{0, []string{"\xff\xd8\xff"}}
	aiffSignature      = signature{0, []string{"FORM"}}
	quickTimeSignature = signature{4, []string{"ftyp", "moov", "mdat", "wide", "free"}}

	signatures = map[string]signature{
		".exr": {0, []string{"v/1\x01"}}, ".dpx": {0, []string{"SDPX", "XPDS"}}, ".cin": {0, []string{"\x80\x2a\x5f\xd7", "\xd7\x5f\x2a\x80"}},
		".png": {0, []string{"\x89PNG"}}, ".psd": {0, []string{"8BPS"}}, ".bmp": {0, []string{"BM"}}, ".hdr": {0, []string{"#?"}},
		".tga": {1, []string{"\x00\x02", "\x00\x03", "\x00\x0a", "\x00\x0b"}}, ".webp": {0, []string{"RIFF"}}, ".j2c": {0, []string{"\xff\x4f\xff\x51"}},
		".tif": tiffSignature, ".tiff": tiffSignature, ".dng": tiffSignature, ".jpg": jpegSignature, ".jpeg": jpegSignature,
		".wav": {0, []string{"RIFF", "RF64", "BW64"}}, ".aif": aiffSignature, ".aiff": aiffSignature,
		".mov": quickTimeSignature, ".mp4": quickTimeSignature, ".m4s": {4, []string{"styp", "moof"}}, ".mxf": {0, []string{"\x06\x0e\x2b\x34"}},
		".vdb": {0, []string{" BDV"}}, ".abc": {0, []string{"Ogawa"}},
	}
)

// IsMediaName reports whether name has the extension of a format that renderers write.
func IsMediaName(name string) bool {
	return signatures[strings.ToLower(path.Ext(name))].prefixes != nil
}

// HasMediaSignature reports whether header starts a file of the media format that name promises.
// A repeated render rewrites thousands of such files, whereas encryption destroys their signatures.
func HasMediaSignature(name string, header [HeaderBytes]byte) bool {
	expected := signatures[strings.ToLower(path.Ext(name))]
	return slices.ContainsFunc(expected.prefixes, func(prefix string) bool { return strings.HasPrefix(string(header[expected.offset:]), prefix) })
}
