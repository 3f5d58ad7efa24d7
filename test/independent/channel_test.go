package independent

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

func (c *cluster) newSDK(t *testing.T, token string, gateways []string, modifiers ...func(*client.Config)) *client.Client {
	config := client.Config{Gateways: gateways, Token: token}
	if c.CAFile != "" {
		var err error
		config.TLS, err = client.LoadTLSConfig(c.CAFile)
		require.NoError(t, err)
	}
	for _, modify := range modifiers {
		modify(&config)
	}
	sdk, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	return sdk
}

// attachSDK makes target use the device channel. It must precede the start of the load.
func (w *workload) attachSDK(t *testing.T, target *device, gateways []string) {
	target.sdk, w.record.Interfaces[target.id] = w.cluster.newSDK(t, target.token, gateways), "channel"
}

// convertError returns the response that stands for the result of an SDK call.
func convertError(err error) (result response) {
	var problem *api.Problem
	if err == nil {
		result.status = 200
	} else if errors.As(err, &problem) {
		result.status, result.fields.Code = problem.Status, string(problem.Code)
		if problem.CurrentRevision != nil {
			revision := int64(*problem.CurrentRevision)
			result.fields.CurrentRevision = &revision
		}
	}
	return result
}

func sendWriteWithSDK(author *device, write *writeRecord, timeout time.Duration) response {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	namespace, base := parseNamespaceID(write.Namespace), api.Seq(write.Base)
	if write.Operation == "put" || write.Operation == "commit" {
		saved, err := author.sdk.Save(ctx, namespace, client.SaveRequest{Path: write.Path, BaseRevision: base, IdempotencyKey: write.Key,
			Source: bytes.NewReader(write.Content.generateBytes()), Size: int64(write.Content.Size)})
		result := convertError(err)
		result.fields.Revision = int64(saved.Revision)
		return result
	}
	committed, err := author.sdk.Commit(ctx, namespace, client.Commit{IdempotencyKey: write.Key, Operations: []api.Operation{{
		Op: api.Op(write.Operation), Path: write.Path, BaseRevision: base,
		Destination: write.Destination, Source: write.Source, SourceRevision: api.Seq(write.SourceRevision),
	}}})
	result := convertError(err)
	result.fields.Revision = int64(committed.Seq)
	return result
}

func readFileWithSDK(reader *device, namespace, path string, asOf int64, timeout time.Duration) response {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	var body bytes.Buffer
	file, err := reader.sdk.Stat(ctx, parseNamespaceID(namespace), client.Query{Path: path, Seq: api.Seq(asOf)})
	if err == nil {
		err = reader.sdk.Download(ctx, parseNamespaceID(namespace), file, &body)
	}
	result := convertError(err)
	result.body, result.header = body.Bytes(), http.Header{"Etag": {formatETag(int64(file.Revision))}}
	return result
}

// runWatcherWithSDK records every delivered entry. With willDownload it also reads new revisions, whose blocks the gateway may push.
func (w *workload) runWatcherWithSDK(ctx context.Context, t *testing.T, watcher *device, willDownload bool) {
	var cursors []api.Cursor
	for _, namespace := range w.watchedNamespaces {
		cursors = append(cursors, api.Cursor{Namespace: parseNamespaceID(namespace), HistoryID: w.historyID})
	}
	var downloads sync.WaitGroup
	defer downloads.Wait()
	err := watcher.sdk.Watch(ctx, cursors, client.WatchHandler{WillDownload: willDownload, OnEntries: func(event api.WatchEvent) error {
		var data responseFields
		encoded, err := json.Marshal(event)
		if err := errors.Join(err, json.Unmarshal(encoded, &data)); err != nil {
			return err
		}
		for _, entry := range data.Entries {
			w.recordDelivery(watcher, data.Namespace, entry)
			if willDownload && data.Namespace != w.record.PurgeNamespace {
				downloads.Go(func() {
					w.readFile(watcher, data.Namespace, entry.Changes[len(entry.Changes)-1].Path, entry.Seq, attemptTimeout)
				})
			}
		}
		return nil
	}})
	assert.Error(t, ctx.Err(), "the watch of device %s ended: %v", watcher.id, err)
}

// probeFirstSubscriptions subscribes to a namespace that no gateway follows while its first entry is committed.
// One watcher adds and removes all these namespaces without reconnecting.
func (w *workload) probeFirstSubscriptions(ctx context.Context, t *testing.T) {
	owner, random, events := w.cluster.createUser(t), rand.New(rand.NewPCG(*seed, 1<<35)), make(chan api.WatchEvent, 16)
	watcher := w.cluster.newSDK(t, owner.token, w.cluster.Gateways).NewWatcher(client.WatchHandler{
		OnEntries: func(event api.WatchEvent) error { events <- event; return nil },
	})
	startTasks(t, []func(context.Context){func(ctx context.Context) {
		err := watcher.Run(ctx)
		assert.Error(t, ctx.Err(), "the watcher ended: %v", err)
	}})
	for ; ctx.Err() == nil; time.Sleep(5 * *writeInterval) {
		id, prefix := owner.createNamespace(t, "first subscription")
		subscriptionTime := make(chan time.Duration, 1)
		time.AfterFunc(time.Duration(random.IntN(10_000))*time.Microsecond, func() {
			watcher.Add(api.Cursor{Namespace: parseNamespaceID(id)})
			subscriptionTime <- w.getTime()
		})
		owner.commitOperations(t, prefix, object{"op": "put", "path": "file"})
		start := max(w.getTime(), <-subscriptionTime)
		select {
		case event := <-events:
			require.Equal(t, id, event.Namespace.String())
			require.Len(t, event.Entries, 1)
			require.EqualValues(t, 1, event.Entries[0].Seq)
		case <-time.After(recoveryTimeout):
			t.Fatalf("the first entry of %s, committed at %s, was not delivered", id, start)
		}
		w.updateRecord(func(r *record) { r.Subscriptions = append(r.Subscriptions, interval{start, w.getTime()}) })
		watcher.Remove(parseNamespaceID(id))
		owner.gatewayIndex.Add(1)
	}
}

// probeChannelAccess removes a member, or revokes a device, that has an open channel with a subscription.
// The watch must end, and neither it nor a request may return an entry that was committed after the bound.
func (c *cluster) probeChannelAccess(ctx context.Context, t *testing.T) {
	owner, member := c.createUser(t), c.createUser(t)
	id, prefix := owner.createNamespace(t, "channel access")
	round := 0
	for ; ctx.Err() == nil; round++ {
		owner.requireStatus(t, 200, "PUT", prefix+"/members/"+member.user, object{"role": "viewer"})
		target := c.createDevice(t, member.user)
		sdk, ended := c.newSDK(t, target.token, c.Gateways), make(chan error, 1)
		commitEntry := func() int64 {
			return owner.commitOperations(t, prefix, object{"op": "put", "path": fmt.Sprint(rand.Uint64())})
		}
		var deliveredSeq atomic.Int64
		firstSeq := commitEntry()
		go func() {
			ended <- sdk.Watch(t.Context(), []api.Cursor{{Namespace: parseNamespaceID(id), Seq: api.Seq(firstSeq - 1)}}, client.WatchHandler{
				OnEntries: func(event api.WatchEvent) error {
					deliveredSeq.Store(int64(event.Entries[len(event.Entries)-1].Seq))
					return nil
				}})
		}()
		waitUntil(t, "the member received an entry", func() bool { return deliveredSeq.Load() == firstSeq })
		path, bound, expectedCode := prefix+"/members/"+member.user, time.Duration(0), api.CodeNamespaceNotFound
		if round%2 == 1 {
			path, bound, expectedCode = "/v1/users/"+member.user+"/devices/"+target.id, maxRevocationDelay, api.CodeUnauthenticated
		}
		[]*device{owner, member}[round%2].requireStatus(t, 204, "DELETE", path, nil)
		deadline, lastAllowedSeq := time.Now().Add(bound), firstSeq
		waitUntil(t, "the watch ended", func() bool {
			isAllowed := time.Now().Before(deadline)
			if seq := commitEntry(); isAllowed {
				lastAllowedSeq = seq
			}
			_, err := sdk.GetNamespace(t.Context(), parseNamespaceID(id))
			require.True(t, isAllowed || err != nil, "a request succeeded after DELETE %s", path)
			return len(ended) > 0
		})
		require.Equal(t, expectedCode, api.GetCode(<-ended))
		require.LessOrEqual(t, deliveredSeq.Load(), lastAllowedSeq, "an entry was delivered after DELETE %s", path)
		sdk.Close()
		time.Sleep(5 * *writeInterval)
	}
	t.Logf("%d channels lost their access", round)
}

// parseNamespaceID returns the zero value, which the server refuses, if text is malformed.
func parseNamespaceID(text string) (id api.NamespaceID) {
	_ = id.UnmarshalText([]byte(text))
	return id
}
