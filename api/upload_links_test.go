package api

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzLinkOrigin(f *testing.F) {
	f.Add("Day 1: 100%3A", "a:b%25")
	f.Add("", "")
	f.Fuzz(func(t *testing.T, label, sender string) {
		expected := LinkOrigin{LinkID: "id", FileSet: "set"[:len(label)%4], Label: label, Sender: sender}
		parsed, isLink := ParseLinkOrigin(expected.FormatDevice())
		require.True(t, isLink)
		require.Equal(t, expected, parsed)
	})
}
