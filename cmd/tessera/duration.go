package main

import (
	"fmt"
	"math"
	"strings"
	"time"
)

const hoursPerDay = 24

// parseDuration is time.ParseDuration that also accepts a number of days, such as "7d".
func parseDuration(text string) (time.Duration, error) {
	dayCount, isInDays := strings.CutSuffix(text, "d")
	if !isInDays {
		return time.ParseDuration(text)
	}
	hours, err := time.ParseDuration(dayCount + "h")
	if err != nil || strings.Trim(dayCount, "0123456789.") != "" || hours > math.MaxInt64/hoursPerDay {
		return 0, fmt.Errorf("%q is not a valid number of days", text)
	}
	return hours * hoursPerDay, nil
}
