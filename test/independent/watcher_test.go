package independent

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"time"
)

// silenceTimeout is the reconnection rule of docs/contributors/http-api.md.
const silenceTimeout = 1500 * time.Millisecond

// readEvents calls handle for each server-sent event until the stream ends or is silent for timeout.
func (d *device) readEvents(ctx context.Context, query string, timeout time.Duration, handle func(event string, data responseFields)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	stream, err := d.openResponse(ctx, d.getGateway(), newRequest("GET", "/v1/watch?"+query, nil))
	if err != nil {
		return
	}
	defer stream.Body.Close()
	reader, event := bufio.NewReader(stream.Body), ""
	for {
		line, err := reader.ReadString('\n')
		if err != nil {
			return
		}
		timer.Reset(timeout)
		switch field, value, _ := strings.Cut(line, ":"); field {
		case "event":
			event = strings.TrimSpace(value)
		case "data":
			var data responseFields
			_ = json.Unmarshal([]byte(value), &data) // The checker reports a malformed event as a gap.
			handle(event, data)
		}
	}
}

func (w *workload) recordDelivery(watcher *device, namespace string, entry journalEntry) {
	received := delivery{namespace, entry.Seq, entry.computeDigest(), w.getTime()}
	if namespace == w.record.PurgeNamespace {
		received.Digest = 0 // The entry or its tombstone is valid.
	}
	w.updateRecord(func(r *record) { r.Deliveries[watcher.id] = append(r.Deliveries[watcher.id], received) })
}

// runWatcher records every delivered entry, including duplicates and entries out of order.
func (w *workload) runWatcher(ctx context.Context, watcher *device) {
	cursors := map[string]int64{}
	for ctx.Err() == nil {
		query := url.Values{}
		for _, namespace := range w.watchedNamespaces {
			query.Add("cursor", fmt.Sprintf("%s:%d:%s", namespace, cursors[namespace], w.historyID))
		}
		watcher.readEvents(ctx, query.Encode(), silenceTimeout, func(_ string, data responseFields) {
			for _, entry := range data.Entries {
				cursors[data.Namespace] = entry.Seq
				w.recordDelivery(watcher, data.Namespace, entry)
			}
		})
		watcher.gatewayIndex.Add(1)
		time.Sleep(20 * time.Millisecond)
	}
}
