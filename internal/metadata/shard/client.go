// Package shard connects the journal state machine to the network. Service runs
// on metadata nodes; Client serves gateways, garbage collection and fsck.
//
// Shards are numbered from 0, and shard N is Raft group N+1.
package shard

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/cluster/routing"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/transport/route"
)

// ConfirmationInterval is the period at which a feed is confirmed by a quorum.
const ConfirmationInterval = 250 * time.Millisecond

// digestSize is the length of idempotency IDs and request digests in bytes.
const digestSize = 16

// ErrStalePins is returned by Commit and StagePage if the pins precede the GC
// fence, or if the source of a copy or restore is not among the pinned contents.
// Nothing was recorded: pin again, and retry with the same idempotency key.
var ErrStalePins = errors.New("pins are stale")

// ErrStalePinsAfterUnknownOutcome is ErrStalePins for a command of which an earlier attempt may still be applied.
// The caller repeats the command with new pins, and must not pass on a refusal of that repetition as definite.
var ErrStalePinsAfterUnknownOutcome = fmt.Errorf("%w, and the outcome of an earlier attempt is unknown", ErrStalePins)

// Transport delivers requests to shards.
type Transport interface {
	// Execute applies command, possibly more than once.
	Execute(ctx context.Context, shard int, command *journalpb.Command) (*journalpb.Result, error)
	// Query answers query from a linearizable snapshot.
	Query(ctx context.Context, shard int, query *journalpb.Query) (*journalpb.Answer, error)
	// Subscribe implements Client.Subscribe.
	Subscribe(ctx context.Context, shard int, filter *FeedFilter, receive func(*FeedBatch))
}

// Cluster holds the parts of the cluster map that a Client needs.
type Cluster struct {
	// ShardCount and Splits are the BaseCount and the Splits of a routing.Table.
	ShardCount int
	Splits     []routing.Split
	HistoryID  string
	// Version is the cluster version. 0 means api.BaseClusterVersion.
	Version uint32
}

// Client reads and changes namespaces. It is safe for concurrent use.
//
// Every read is linearizable. Calls follow leader changes and splits until their context
// ends. A refusal, which changed nothing, is an *api.Problem or ErrStalePins.
// After any other error the outcome of a change is unknown.
type Client struct {
	transport  Transport
	getCluster func() Cluster
	// waitForReplay may be nil; see WithReplayGate.
	waitForReplay     ReplayGate
	membershipBatcher *membershipBatcher
	routes            *routeCache
	// getGroups may be nil; see WithGroups.
	getGroups GroupSource
}

// NewClientWithTransport returns a client that sends its requests through transport.
func NewClientWithTransport(transport Transport, getCluster func() Cluster) *Client {
	return &Client{transport: transport, getCluster: getCluster, membershipBatcher: new(membershipBatcher), routes: new(routeCache)}
}

// Scope names a namespace and the caller whose role in it the shard checks.
type Scope struct {
	Namespace api.NamespaceID
	User      string
	// Device is the caller's device ID. Reads ignore it.
	Device string
	// IsAdministrator replaces the role for the requests that journal/administration.go lists. It requires cluster version 4.
	IsAdministrator bool
	// IdempotencyKey applies to changes of members and locks. It may be empty.
	IdempotencyKey string
	// HistoryID is the history to which the caller's seqs belong. Empty selects that of the cluster map.
	HistoryID string
	// Chunking is set if the gateway splits the content of a commit itself; see KeyReusedError.
	Chunking block.Chunking
	// UploadLink, if set, restricts commands to the right of that link, which User has created.
	UploadLink *UploadLink
}

// KeyReusedError is an api.CodeIdempotencyKeyReused problem whose recorded commit had a Scope.Chunking.
// The same bytes have the same request digest only under that rule.
type KeyReusedError struct {
	Problem          *api.Problem
	RecordedChunking block.Chunking
}

func (e *KeyReusedError) Error() string { return e.Problem.Error() }

func (e *KeyReusedError) Unwrap() error { return e.Problem }

// ReplacePageTokenSeq returns the token that continues the listing of a directory as of seq.
func ReplacePageTokenSeq(token string, seq api.Seq) string {
	return journal.ReplacePageTokenSeq(token, uint64(seq))
}

// Removal reports that a user has lost access to a namespace.
type Removal = journal.Removal

// Purge reports that copies of a namespace's earlier entries are outdated.
type Purge = journal.Purge

// Omission stands for an entry of Size bytes, which is too long for a filtered feed and must be read from the journal.
type Omission struct {
	Namespace api.NamespaceID
	Seq       uint64
	Size      int
}

// FeedBatch holds the next committed events of a shard.
type FeedBatch struct {
	// IsReset reports that events before this batch may have been skipped, as
	// in the first batch. A read that starts now observes all skipped events.
	IsReset bool
	// Entries belong to the namespaces that the filter selects. They alias one buffer, which the receiver may retain.
	Entries   []wire.EntryFrame
	Omissions []Omission
	Removals  []Removal
	Purges    []Purge
	// IsConfirmed reports that a quorum has confirmed that the feed is
	// current, up to and including this batch. It is set every ConfirmationInterval.
	IsConfirmed bool
	// Delay is how long the batch waited on its way, and so the age of its confirmation.
	Delay time.Duration
	// Position is that of the batch's last events, which include all of Removals. It is 0 if unknown.
	Position uint64
	// Splits is empty, or has all splits of the shard. No later batch concerns their namespaces.
	Splits    []routing.Split
	historyID string
}

// Subscribe passes the events of shard to receive, in order and on the caller's
// goroutine, until ctx ends. It replaces a replica that fails or stops
// confirming, without repeating events. A nil filter selects all namespaces.
func (c *Client) Subscribe(ctx context.Context, shard int, filter *FeedFilter, receive func(*FeedBatch)) {
	c.transport.Subscribe(ctx, shard, filter, func(batch *FeedBatch) {
		if len(batch.Splits) > 0 {
			c.routes.load(c.getCluster, batch.historyID, batch.Splits)
		}
		receive(batch)
	})
}

// GetClusterVersion returns the cluster version. Every later command of this client is applied at that version or above.
func (c *Client) GetClusterVersion() uint32 {
	return max(c.getCluster().Version, api.BaseClusterVersion)
}

func (c *Client) checkShard(shard int) error {
	if routes := c.GetRoutes(); !routes.IsRouted(shard) {
		return fmt.Errorf("shard %d is not in the cluster map, which has %d shards", shard, len(routes.ListShards()))
	}
	return nil
}

// newCommand returns a command without an action. An empty idempotencyKey is
// replaced by a random one, because the transport may repeat the command.
func (s Scope) newCommand(idempotencyKey string) *journalpb.Command {
	if idempotencyKey == "" {
		idempotencyKey = rand.Text()
	}
	input := binary.BigEndian.AppendUint64(make([]byte, 0, 128), uint64(s.Namespace))
	for _, field := range [...]string{s.User, s.Device, idempotencyKey} {
		input = append(binary.AppendUvarint(input, uint64(len(field))), field...)
	}
	digest := sha256.Sum256(input)
	return &journalpb.Command{Namespace: uint64(s.Namespace), User: s.User, Device: s.Device, IsAdministrator: s.IsAdministrator, IdempotencyId: digest[:digestSize], HistoryId: s.HistoryID, UploadLink: s.UploadLink}
}

func (c *Client) executeInShard(ctx context.Context, shard int, command *journalpb.Command) (*journalpb.Result, error) {
	var attempts attemptHistory
	result, err := c.executeAttempts(ctx, shard, command, &attempts)
	return result, attempts.hideIndefiniteRefusal(result, err)
}

// attemptHistory describes the earlier attempts of one command.
type attemptHistory struct {
	// mayBeApplied is set if the transport has reported an unknown outcome, and wasRedirected if a split has refused an attempt.
	mayBeApplied, wasRedirected bool
}

// hideIndefiniteRefusal returns err, unless that is a refusal that an attempt with an unknown outcome could contradict.
func (h attemptHistory) hideIndefiniteRefusal(result *journalpb.Result, err error) error {
	if !h.mayBeApplied || result.GetRefusal().GetIsRecorded() {
		return err
	}
	if errors.Is(err, ErrStalePins) {
		return ErrStalePinsAfterUnknownOutcome
	}
	if _, isProblem := errors.AsType[*api.Problem](err); isProblem {
		return route.NewUnknownOutcomeError(err)
	}
	return err
}

// executeAttempts sends command until shard is not frozen.
func (c *Client) executeAttempts(ctx context.Context, shard int, command *journalpb.Command, attempts *attemptHistory) (result *journalpb.Result, err error) {
	if err := c.checkShard(shard); err != nil {
		return nil, err
	}
	if err := journal.ValidateCommand(command); err != nil {
		return nil, err
	}
	if size := command.SizeVT(); size > maxBatchBytes {
		return nil, api.NewProblem(api.CodeTooLarge, "the encoded request has %d bytes, the limit is %d", size, maxBatchBytes)
	}
	err = c.sendUntilUnfrozen(ctx, shard, command.HistoryId, func() (_ *journalpb.Refusal, err error) {
		if result, err = c.transport.Execute(c.setCommandCaller(ctx, command), shard, command); errors.Is(err, errIndefiniteRefusal) {
			attempts.mayBeApplied, err = true, nil // The refusal may be one that leads to another attempt.
		}
		if _, isRefusal := errors.AsType[*api.Problem](err); isRefusal && attempts.wasRedirected {
			return nil, route.NewUnknownOutcomeError(err) // A Transport need not report that it has repeated the redirected attempt.
		}
		code := api.Code(result.GetRefusal().GetCode())
		attempts.wasRedirected = attempts.wasRedirected || code == journal.CodeFrozen || code == journal.CodeWrongOwner
		return result.GetRefusal(), err
	})
	return result, err
}

func (c *Client) executeInNamespace(ctx context.Context, command *journalpb.Command) (result *journalpb.Result, err error) {
	var attempts attemptHistory
	err = c.callInOwner(ctx, command.Namespace, command.HistoryId, func(shard int, historyID string) (err error) {
		command.HistoryId = historyID
		result, err = c.executeAttempts(ctx, shard, command, &attempts)
		return err
	})
	return result, attempts.hideIndefiniteRefusal(result, err)
}

func (c *Client) queryShard(ctx context.Context, shard int, query *journalpb.Query) (answer *journalpb.Answer, err error) {
	if err := c.checkShard(shard); err != nil {
		return nil, err
	}
	err = c.sendUntilUnfrozen(ctx, shard, query.HistoryId, func() (_ *journalpb.Refusal, err error) {
		c.setQueryCaller(ctx, query)
		if answer, err = c.transport.Query(ctx, shard, query); err != nil {
			answer = nil
		}
		return answer.GetRefusal(), err
	})
	return answer, err
}

// queryInHistory is queryShard that also sets query.HistoryId to the history of the answer.
func (c *Client) queryInHistory(ctx context.Context, shard int, query *journalpb.Query) (answer *journalpb.Answer, err error) {
	err = c.callWhenServing(ctx, shard, query.HistoryId, func(historyID string) (err error) {
		query.HistoryId = historyID
		answer, err = c.queryShard(ctx, shard, query)
		return err
	})
	return answer, err
}

func (c *Client) queryNamespace(ctx context.Context, scope Scope, query *journalpb.Query) (*journalpb.Answer, error) {
	answer, _, err := c.queryOwner(ctx, scope, query)
	return answer, err
}

// queryOwner is queryNamespace that also returns the shard that answered.
func (c *Client) queryOwner(ctx context.Context, scope Scope, query *journalpb.Query) (answer *journalpb.Answer, owner int, err error) {
	query.IsAdministrator = scope.IsAdministrator
	query.Namespace, query.User, query.HistoryId = uint64(scope.Namespace), scope.User, scope.HistoryID
	err = c.callInOwner(ctx, query.Namespace, query.HistoryId, func(shard int, historyID string) (err error) {
		query.HistoryId, owner = historyID, shard
		answer, err = c.queryShard(ctx, shard, query)
		return err
	})
	return answer, owner, err
}

func convertRefusal(refusal *journalpb.Refusal) error {
	switch {
	case refusal == nil:
		return nil
	case api.Code(refusal.Code) == journal.CodeStalePins:
		return fmt.Errorf("%w: %s", ErrStalePins, refusal.Detail)
	case api.Code(refusal.Code) == journal.CodeOtherHistory:
		return fmt.Errorf("%w: %s", errOtherHistory, refusal.Detail)
	case api.Code(refusal.Code) == journal.CodePendingPurge:
		return errPendingPurge
	case refusal.RecordedChunking != nil:
		chunking := block.Chunking{Chunker: block.Fixed, BlockSize: int(refusal.RecordedChunking.BlockSize)}
		if refusal.RecordedChunking.IsContentDefined {
			chunking.Chunker = block.ContentDefined
		}
		return &KeyReusedError{Problem: refusal.ToAPI(), RecordedChunking: chunking}
	default:
		return refusal.ToAPI()
	}
}
