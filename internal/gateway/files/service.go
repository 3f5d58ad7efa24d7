// Package files saves and reads files, whatever protocol the device speaks. It moves blocks to and from
// storage nodes and commits to the journal shards. Its callers authenticate, admit and encode.
package files

import (
	"context"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/cluster/control/controlpb"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/cluster/settings"
	"github.com/tessera-drive/tessera/internal/gateway/admission"
	"github.com/tessera-drive/tessera/internal/gateway/blockcache"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
	"github.com/tessera-drive/tessera/internal/storage/chain"
	"github.com/tessera-drive/tessera/internal/transport/latency"
)

const (
	// UnreservedBytes is the largest buffer that needs no reservation, so that bulk transfers cannot delay small saves.
	UnreservedBytes   = 256 << 10
	pollsPerRound     = 4
	bufferWaitTimeout = 5 * time.Second
)

var errBuffersFull = api.NewProblem(api.CodeOverloaded, "too many bytes are in transfer (gateway.buffer_size); retry later")

var cacheSize = settings.Bytes("gateway.cache_size", 1<<30, "Memory of one gateway for the blocks of the last minute's downloads. Those that had only one reader take at most 128 MiB.")

// Monitor observes one request. Its methods may be called concurrently.
type Monitor interface {
	// RecordProgress reports that a step has completed.
	RecordProgress()
	// StartTransfer reports that the request moves bulk data, which is cheaper to delay than to repeat.
	StartTransfer()
	// SuspendTimeout precedes a step that has its own timeout. The caller calls ResumeTimeout after that step.
	SuspendTimeout()
	ResumeTimeout()
}

// Request is the context of one call of a device.
type Request struct {
	Scope shard.Scope
	// User is charged for buffers and owns upload tokens. It is empty for the visitor of a link.
	User    string
	Monitor Monitor
	// Disconnected is closed once the client cannot receive the response. The request continues.
	Disconnected <-chan struct{}
	// OtherBaseRevisions is that of shard.Commit.
	OtherBaseRevisions []api.Seq
	// IsAnnouncement makes StagePage use shard.Client.StageAnnouncedPage.
	IsAnnouncement bool
	// CommitContent, if set, replaces the commit of PutFile once the body is read. It passes commit a put with the blocks or pages of content.
	CommitContent func(content api.Operation, commit CommitFunc) (api.CommitResult, error)
}

func (r *Request) newCommit(operations ...api.Operation) shard.Commit {
	return shard.Commit{IdempotencyKey: r.Scope.IdempotencyKey, Operations: operations, OtherBaseRevisions: r.OtherBaseRevisions}
}

// Control is the part of *agent.Client that a Service uses.
type Control interface {
	chain.Cluster
	ReportSuspects(ctx context.Context, partitions []placement.PartitionID) error
	AddStatsSource(source func(*controlpb.NodeStats))
}

// Service is safe for concurrent use.
type Service struct {
	runtime *node.Runtime
	control Control
	shards  *shard.Client
	blocks  *chain.Client
	cache   *blockcache.Cache
	pages   *pageCache
	buffers *admission.Budget
	editors *editorCache
	ledgers *uploadLedgers
	losses  lossReporter
	metrics *metrics
	// verifications holds the progress of running and interrupted requests.
	verifications *lru.Cache[requestKey, *verificationProgress]
	// smallWrites times the writes of up to UnreservedBytes, as offsets from startTime.
	smallWrites latency.RequestTimer
	startTime   time.Time
	// usersWithHome holds the names of users whose home namespace is known to exist.
	usersWithHome sync.Map
}

// NewService returns a service that takes its large buffers from buffers. The caller closes it.
func NewService(runtime *node.Runtime, controlClient Control, shards *shard.Client, buffers *admission.Budget) *Service {
	s := &Service{runtime: runtime, control: controlClient, shards: shards, buffers: buffers, editors: newEditorCache(), startTime: time.Now()}
	s.blocks, s.verifications = chain.NewClient(runtime, controlClient), newVerificationCache()
	// A gateway's own request rate is no measure of load, because gateways are added with devices.
	s.blocks.SetPollInterval(func() time.Duration { return shards.GetRoundInterval() / pollsPerRound })
	s.cache = blockcache.New(s.blocks, func() int64 { return cacheSize.Get(runtime.Settings) })
	s.pages, s.ledgers = newPageCache(), newUploadLedgers()
	s.metrics = registerMetrics(runtime.Metrics, s.cache)
	controlClient.AddStatsSource(newSaveLatencySource(s.metrics.saveDuration))
	return s
}

// TakeWriteDelayRange is latency.RequestTimer.TakeRange for small block writes.
func (s *Service) TakeWriteDelayRange() (lowest, highest time.Duration) {
	return s.smallWrites.TakeRange(time.Since(s.startTime))
}

// GetStorageWait returns for how long the oldest write of class has waited for the credit of storage nodes, or 0.
func (s *Service) GetStorageWait(class workclass.Class) time.Duration {
	return s.blocks.GetCreditWait(class)
}

// Close closes the connections to storage nodes.
func (s *Service) Close() { s.blocks.Close() }

// ReserveBuffer waits for size bytes of the budget, which the caller then releases.
func (s *Service) ReserveBuffer(ctx context.Context, user string, size int64) error {
	if !s.buffers.Acquire(ctx, user, size, bufferWaitTimeout) {
		return errBuffersFull
	}
	return nil
}

// ReleaseBuffer returns size bytes that ReserveBuffer has reserved for user.
func (s *Service) ReleaseBuffer(user string, size int64) { s.buffers.Release(user, size) }
