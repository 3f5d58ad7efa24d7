package main

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzParsePastTime(f *testing.F) {
	for _, seed := range []string{"-90m", "2027-01-08", "2027-01-08 09:30", "2027-01-08T09:30:00+02:00"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		instant, err := parsePastTime(text, time.Now())
		if _, durationError := time.ParseDuration(text); durationError == nil {
			require.NoError(t, err)
			require.False(t, instant.After(time.Now()))
		} else if err != nil {
			require.ErrorAs(t, err, new(exitError))
		}
	})
}

func FuzzParseDurationInDays(f *testing.F) {
	f.Add("1.5")
	f.Add("106752")
	f.Fuzz(func(t *testing.T, text string) {
		if duration, err := parseDuration(text + "d"); err == nil {
			dayCount, err := strconv.ParseFloat(text, 64)
			require.NoError(t, err)
			require.InDelta(t, dayCount*hoursPerDay, duration.Hours(), 1e-6)
		}
	})
}
