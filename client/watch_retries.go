package client

import (
	"slices"
	"time"

	"github.com/tessera-drive/tessera/api"
)

// retryGroup holds the subscriptions of one channel that have failed with the same problem. Only the first is retried,
// and the others follow once its outcome differs, so the load during an outage does not grow with the number of namespaces.
type retryGroup struct {
	problemText  string
	members      []*subscription
	failureCount int
	retryTime    time.Time
}

func (s *subscription) isRetryDue() bool {
	return s.retries == nil || s.retries.members[0] == s && !time.Now().Before(s.retries.retryTime)
}

// scheduleRetry adds failed to the group of problem. The members take turns, because two of them may share only the text of their problem.
func (w *channelWatch) scheduleRetry(failed *subscription, problem error, retryAfter time.Duration) {
	problemText := problem.Error()
	group := w.retryGroups[problemText]
	if group != nil && failed.retries == group {
		group.members = append(group.members[1:], failed)
	} else {
		if w.leaveRetryGroup(failed); group == nil {
			group = &retryGroup{problemText: problemText}
			w.retryGroups[problemText] = group
		}
		if failed.retries, group.members = group, append(group.members, failed); len(group.members) > 1 {
			return
		}
	}
	delay := computeRetryDelay(group.failureCount, 0)
	if group.failureCount++; api.GetCode(problem) == api.CodeOverloaded {
		delay += retryAfter
	} else if isRetryable(problem) {
		delay = computeRetryDelay(group.failureCount, outageRetryDelay)
	}
	next := group.members[0]
	group.retryTime = time.Now().Add(delay)
	time.AfterFunc(delay, func() { w.enqueue(next) })
}

// leaveRetryGroup removes current from its group, if it has one. If it was the first member, all others are retried at once.
func (w *channelWatch) leaveRetryGroup(current *subscription) {
	group := current.retries
	if current.retries = nil; group == nil {
		return
	}
	if group.members[0] != current {
		group.members = slices.DeleteFunc(group.members, func(member *subscription) bool { return member == current })
		return
	}
	delete(w.retryGroups, group.problemText)
	for _, member := range group.members[1:] {
		member.retries = nil
		w.enqueue(member)
	}
}
