package main

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestParseDurationAcceptsDays(t *testing.T) {
	for text, expected := range map[string]time.Duration{"7d": 168 * time.Hour, "1.5d": 36 * time.Hour, "90m": 90 * time.Minute} {
		actual, err := parseDuration(text)
		require.NoError(t, err)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"", "d", "1h2d", "-1d", "1.2.3d", "200000d"} {
		_, err := parseDuration(text)
		require.Error(t, err, text)
	}
}
