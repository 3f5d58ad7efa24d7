package client

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	pollInterval     = time.Second
	maxParallelPolls = 16
)

// pollResult is one page of the journal of subscription, or the reason why there is none.
type pollResult struct {
	subscription *subscription
	gateway      *gateway
	page         api.JournalPage
	err          error
}

// pollJournals reads the journal of each subscription every pollInterval. Once every one has been read to its
// end, it returns nil when pushRetry is due. The problem of one namespace does not delay the others.
func (w *Watcher) pollJournals(ctx context.Context, subscriptions []*subscription, failureCount int) error {
	var pollers sync.WaitGroup
	defer pollers.Wait()
	pollContext, cancel := context.WithCancel(ctx)
	defer cancel()
	results, slots := make(chan pollResult), semaphore.NewWeighted(maxParallelPolls)
	// isBehind has the subscriptions that have yet to reach their end, and isFailing those whose last poll did not succeed.
	isBehind, isFailing := map[*subscription]bool{}, map[*subscription]bool{}
	for _, current := range subscriptions {
		isBehind[current], isFailing[current] = true, true
		cursor := current.cursor
		pollers.Go(func() { w.client.pollJournal(pollContext, current, cursor, failureCount, slots, results) })
	}
	for hasAnswer := false; len(isBehind) > 0 || !w.pushRetry.isDue(); {
		var result pollResult
		select {
		case result = <-results:
		case <-ctx.Done():
		}
		if ctx.Err() != nil || result.subscription.isRemoved.Load() {
			return errWatchRestart
		}
		if result.err != nil && (api.GetCode(result.err) == "" || isDeliveryFailure(result.err)) {
			return result.err
		}
		if !hasAnswer {
			hasAnswer = true
			w.pushRetry.postpone()
		}
		if !result.page.HasMore {
			delete(isBehind, result.subscription)
		}
		if err := w.handlePollResult(result, isFailing); err != nil {
			return err
		}
	}
	return nil
}

func (w *Watcher) handlePollResult(result pollResult, isFailing map[*subscription]bool) error {
	current := result.subscription
	if result.err != nil && !isRetryable(result.err) {
		return w.handleRefusal(current, result.err)
	}
	if result.err != nil {
		if isFailing[current] = true; api.GetCode(result.err) != api.CodeOverloaded {
			w.client.avoidGateway(result.gateway, result.err)
		}
		w.reportConnection(result.err)
		return nil
	}
	current.adoptHistoryID(result.page.HistoryID)
	if isFailing[current] {
		if delete(isFailing, current); len(isFailing) == 0 {
			w.reportConnection(nil)
		}
	}
	var data []byte
	for _, entry := range result.page.Entries {
		encoded, err := wire.EncodeEntry(&entry)
		if err != nil {
			return permanentError{err}
		}
		data = wire.EntryFrame{Namespace: current.cursor.Namespace, Seq: entry.Seq, Encoded: encoded}.AppendTo(data)
	}
	_, err := w.deliverData(nil, data, func(api.NamespaceID) *api.Cursor { return &current.cursor })
	return err
}

// pollJournal sends the pages after cursor to results until ctx ends. Each poll is one attempt, so that an outage is reported at once.
func (c *Client) pollJournal(ctx context.Context, polled *subscription, cursor api.Cursor, attemptIndex int, slots *semaphore.Weighted, results chan<- pollResult) {
	for slots.Acquire(ctx, 1) == nil {
		result, call := pollResult{subscription: polled, gateway: c.gateway.Load()}, newJournalRequest(cursor, 0)
		current := attempt{client: c, gateway: result.gateway, call: &call, index: attemptIndex}
		result.err = current.runOverHTTP(ctx, func(response *http.Response) (err error) {
			if response.StatusCode != http.StatusOK {
				return readProblem(response)
			}
			result.page, err = decodeJSON[api.JournalPage](response)
			return err
		})
		slots.Release(1)
		if result.err == nil {
			cursor.Seq, cursor.HistoryID = cursor.Seq+api.Seq(len(result.page.Entries)), result.page.HistoryID
		}
		select {
		case results <- result:
		case <-ctx.Done():
		}
		if !result.page.HasMore {
			_ = wait.Sleep(ctx, max(pollInterval, current.retryAfter)) // The loop checks ctx.
		}
	}
}
