package shard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// refusingTransport fails one command with each of failures, and accepts the later ones.
type refusingTransport struct {
	Transport
	failures []error
}

func (r *refusingTransport) Execute(context.Context, int, *journalpb.Command) (_ *journalpb.Result, err error) {
	if len(r.failures) > 0 {
		err, r.failures = r.failures[0], r.failures[1:]
	}
	return &journalpb.Result{}, err
}

func TestGCCommandsWaitWhileTheirQueueIsFull(t *testing.T) {
	for name, sendCommand := range map[string]func(context.Context, *Client) error{
		"ExpirePages": func(ctx context.Context, client *Client) error { return client.ExpirePages(ctx, 0, time.Now()) },
		"RaiseFence":  func(ctx context.Context, client *Client) error { return client.RaiseFence(ctx, 0, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				transport := &refusingTransport{failures: []error{
					api.NewProblem(api.CodeOverloaded, "the queue is full"), rpc.Errorf(rpc.Unavailable, "the outcome is unknown"),
				}}
				client := NewClientWithTransport(transport, func() Cluster { return Cluster{ShardCount: 1} })
				require.NoError(t, sendCommand(t.Context(), client))
				require.Empty(t, transport.failures)

				expected := rpc.Errorf(rpc.PermissionDenied, "the caller is not a metadata node")
				transport.failures = []error{expected}
				require.ErrorIs(t, sendCommand(t.Context(), client), expected)
			})
		})
	}
}
