package httpapi

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/gateway/files"
)

func TestParseRange(t *testing.T) {
	for header, expected := range map[string]byteRange{
		"bytes=0-0": {0, 1}, "bytes=2-": {2, 10}, "BYTES=2-4": {2, 5}, "bytes=9-99999999999999999999": {9, 10}, "bytes=-3": {7, 10}, "bytes=-30": {0, 10},
	} {
		selected, isPartial, err := parseRange(header, 10)
		require.NoError(t, err, header)
		require.True(t, isPartial, header)
		require.Equal(t, expected, selected, header)
	}
	for _, ignored := range []string{"", "lines=1-2", "bytes=", "bytes=-", "bytes=5-2", "bytes=0-1,4-5", "bytes=+1-2", "bytes=a-b"} {
		selected, isPartial, err := parseRange(ignored, 10)
		require.NoError(t, err, ignored)
		require.False(t, isPartial, ignored)
		require.Equal(t, byteRange{0, 10}, selected, ignored)
	}
	for header, size := range map[string]int64{"bytes=10-": 10, "bytes=10-20": 10, "bytes=-0": 10, "bytes=0-": 0} {
		_, _, err := parseRange(header, size)
		require.Equal(t, api.CodeRangeNotSatisfiable, api.GetCode(err), header)
	}
}

func FuzzParseRange(f *testing.F) {
	f.Add("bytes=1-2", uint32(10))
	f.Add("bytes=-5", uint32(0))
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		selected, isPartial, err := parseRange(header, int64(size))
		if isPartial {
			require.True(t, 0 <= selected.start && selected.start < selected.end && selected.end <= int64(size), "range %v", selected)
		} else if err == nil {
			require.Equal(t, byteRange{0, int64(size)}, selected)
		}
	})
}

func FuzzIfMatchNeverCreatesFile(f *testing.F) {
	for _, seed := range []string{`"7"`, `"0"`, `""`, `""7`, `*`, `W/"7"`, `"7", "0"`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, header string) {
		bases, err := parseBaseRevisions(&http.Request{Method: http.MethodPut, Header: http.Header{"If-Match": {header}}})
		require.True(t, len(bases) > 0 && bases[0] > 0 || api.GetCode(err) != "")
	})
}

func FuzzParseCommitBody(f *testing.F) {
	valid := block.New([]byte("content"))
	f.Add(append(valid.AppendPacked([]byte("\x00\x00\x00\x02{}")), valid.Data...))
	f.Add([]byte("\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, body []byte) {
		encoded, frames, err := splitCommitBody(body)
		if err != nil {
			require.NotEmpty(t, api.GetCode(err))
			return
		}
		require.Len(t, body, commitLengthSize+len(encoded)+len(frames))
		blocks, err := files.ParseBlockFrames(frames)
		if err != nil {
			require.NotEmpty(t, api.GetCode(err))
			return
		}
		var reencoded []byte
		for _, parsed := range blocks {
			reencoded = append(block.New(parsed.Data).AppendPacked(reencoded), parsed.Data...)
		}
		require.True(t, bytes.Equal(frames, reencoded))
	})
}
