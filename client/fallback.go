package client

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/retry"
)

// The transports are, from best to worst: the channel, HTTP requests with a watch stream, and polls of the journal.
// A client leaves one that delivers nothing while the next does, and tries it again later; see journal/transport-fallback.md.

// maxChannelFailures is the number of channels that a call or a watch loses in a row before it uses HTTP.
// A proxy may carry the small frames of other requests, and close the channel at each large one.
const maxChannelFailures = 3

var transportBackoff = retry.Backoff{Initial: 4 * time.Second, Max: time.Minute}

// retrySchedule says when to try a better transport again. The zero value is due. It is safe for concurrent use.
type retrySchedule struct {
	mutex        sync.Mutex
	failureCount int
	dueTime      time.Time
}

func (s *retrySchedule) isDue() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return !time.Now().Before(s.dueTime)
}

// postpone records a failure, unless the schedule is not due. It reports whether it did.
func (s *retrySchedule) postpone() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Now().Before(s.dueTime) {
		return false
	}
	delay := transportBackoff.GetDelay(s.failureCount)
	s.failureCount, s.dueTime = s.failureCount+1, time.Now().Add(delay+rand.N(delay/2))
	return true
}

func (s *retrySchedule) reset() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failureCount, s.dueTime = 0, time.Time{}
}

// retryChannelIfDue searches for a channel in the background, while requests continue over HTTP.
func (c *Client) retryChannelIfDue() {
	if c.login.Load().hasToken && c.channelRetry.postpone() {
		c.joinSearch(nil, false)
	}
}

// isDeliveryFailure reports whether err is neither an answer of a gateway nor the caller's own, so that another transport may do better.
func isDeliveryFailure(err error) bool {
	_, isPermanent := errors.AsType[permanentError](err)
	return err != nil && !isPermanent && !errors.Is(err, errWatchRestart) && isRetryable(err) && (api.GetCode(err) == "" || errors.Is(err, ErrForeignResponse))
}
