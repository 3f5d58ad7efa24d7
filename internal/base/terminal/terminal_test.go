package terminal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyUnsafeCharactersAreEscaped(t *testing.T) {
	require.Equal(t, `a\x1b[2J\n\t\u202e\xff`, Escape("a\x1b[2J\n\t\u202e\xff"))
	require.Equal(t, `café "映像" 50%`, Escape(`café "映像" 50%`))
}
