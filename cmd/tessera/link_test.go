package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadPasswordFile(t *testing.T) {
	for _, content := range []string{" a b", " a b\n", "\ufeff\r\n a b\r\n\r\n", "\xff\xfe \x00a\x00 \x00b\x00\r\x00\n\x00"} {
		password, err := readPasswordFile("-", strings.NewReader(content))
		require.NoError(t, err)
		require.Equal(t, " a b", password)
	}
	for _, content := range []string{"", "\r\n", "first\nsecond", "caf\xe9"} {
		_, err := readPasswordFile("-", strings.NewReader(content))
		require.ErrorContains(t, err, "exactly one line")
	}
}
