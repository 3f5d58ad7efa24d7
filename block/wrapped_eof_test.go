package block

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func TestSplitReportsAnErrorThatWrapsEOF(t *testing.T) {
	readError := fmt.Errorf("read the next part: %w", io.EOF)
	for _, chunker := range []Chunker{Fixed, ContentDefined} {
		for _, size := range []int{0, 100, 64 << 10, 300_000} {
			var lastError error
			reader := io.MultiReader(bytes.NewReader(make([]byte, size)), iotest.ErrReader(readError))
			for _, err := range (Chunking{Chunker: chunker, BlockSize: 64 << 10}).Split(reader, -1) {
				lastError = err
			}
			require.ErrorIs(t, lastError, readError, "%s, %d bytes", chunker, size)
		}
	}
}
