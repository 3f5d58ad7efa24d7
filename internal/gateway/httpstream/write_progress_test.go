package httpstream

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// drainingSocket acknowledges bytes until drainEndTime, and accepts writes from writableTime.
type drainingSocket struct{ drainEndTime, writableTime, deadline time.Time }

func (s *drainingSocket) SetWriteDeadline(deadline time.Time) error {
	s.deadline = deadline
	return nil
}

func (s *drainingSocket) CountAcknowledgedBytes() uint64 {
	return uint64(min(time.Now().Unix(), s.drainEndTime.Unix()))
}

func (s *drainingSocket) Write(data []byte) (int, error) {
	if time.Sleep(time.Until(s.deadline)); time.Now().Before(s.writableTime) {
		return 0, os.ErrDeadlineExceeded
	}
	return len(data), nil
}

func TestBlockedWriteTimesOutOnlyWithoutAcknowledgements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endTime := time.Now().Add(3 * writeTimeout)
		require.NoError(t, writeWhileProgressing(&drainingSocket{drainEndTime: endTime, writableTime: endTime}, []byte("entry")))

		endTime = time.Now().Add(writeTimeout)
		require.ErrorIs(t, writeWhileProgressing(&drainingSocket{drainEndTime: endTime, writableTime: endTime.Add(time.Hour)}, []byte("entry")), os.ErrDeadlineExceeded)
		require.Equal(t, writeTimeout, time.Since(endTime))
	})
}
