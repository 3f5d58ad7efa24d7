package retry

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDoStopsAtSuccessOrAtAnErrorThatIsNotRetryable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, expected := range []error{nil, io.ErrClosedPipe} {
			startTime, results := time.Now(), []error{io.EOF, io.EOF, expected}
			err := Do(t.Context(), time.Second, func(err error) bool { return errors.Is(err, io.EOF) }, func() (err error) {
				err, results = results[0], results[1:]
				return err
			})
			require.Equal(t, expected, err)
			require.Equal(t, 2*time.Second, time.Since(startTime))
		}
	})
}

func TestRetriesEndWithTheirContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		failAttempt := func() error { return io.EOF }
		require.Equal(t, context.DeadlineExceeded, DoUntilSuccess(ctx, time.Second, failAttempt))
		require.Equal(t, io.EOF, Do(ctx, time.Second, func(error) bool { return true }, failAttempt))
	})
}

func TestBackoffDoublesUpToItsMaximumWithoutOverflow(t *testing.T) {
	backoff, delay := Backoff{Initial: 3, Max: 20}, time.Duration(0)
	for attemptIndex, expected := range []time.Duration{3, 6, 12, 20, 20} {
		delay = backoff.GetNextDelay(delay)
		require.Equal(t, expected, delay)
		require.Equal(t, expected, backoff.GetDelay(attemptIndex))
	}
	require.Equal(t, backoff.Max, backoff.GetDelay(1000))
}
