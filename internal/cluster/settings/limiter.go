package settings

import (
	"context"

	"golang.org/x/time/rate"
)

// Limiter enforces a rate that a setting gives. Its zero value is ready for use.
type Limiter struct{ limiter rate.Limiter }

// Wait charges count units at getRate units per second, where 0 is no limit. It charges them in
// steps of a tenth of a second, so that a change of the setting also ends a long wait.
func (l *Limiter) Wait(ctx context.Context, count int, getRate func() int64) error {
	for unitsPerSecond := getRate(); count > 0 && unitsPerSecond > 0; unitsPerSecond = getRate() {
		burst := int(unitsPerSecond/10 + 1)
		l.limiter.SetLimit(rate.Limit(unitsPerSecond))
		l.limiter.SetBurst(burst)
		if err := l.limiter.WaitN(ctx, min(count, burst)); err != nil && l.limiter.Burst() == burst {
			return err
		} else if err == nil {
			count -= burst
		}
	}
	return nil
}
