package shard

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/metadata/shard/shardpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
	"github.com/tessera-drive/tessera/internal/raft/multiraft"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

const (
	maxQueuedQueries = 1 << 14
	// With minConcurrentScans workers, one long scan does not block a queue.
	minConcurrentScans = 2
	maxConcurrentScans = 8
	// maxPointQueryCost is the number of lookups up to which a query runs on the shard's own goroutine.
	maxPointQueryCost = 64
	// maxHeldAnswerBytes bounds the answers of a batch that wait to be sent together.
	maxHeldAnswerBytes = 16 << 10
	// readBarrierTimeout frees the queue of a replica that does not reach a quorum.
	readBarrierTimeout = time.Second
)

type pendingQuery struct {
	group   *multiraft.Group
	query   *journalpb.Query
	request *rpc.Request
	// replica passed the read barrier. Its successor after a storage failure may be behind it.
	replica *replica
}

func (s *Service) enqueueQuery(request *rpc.Request, getEndpoint func(group uint32) (*endpoint, error)) error {
	var input shardpb.QueryRequest
	if err := input.UnmarshalVTUnsafe(request.Body); err != nil {
		return rpc.Errorf(rpc.InvalidArgument, "query request does not decode: %v", err)
	}
	target, err := getEndpoint(input.Group)
	if err != nil {
		return err
	}
	if status := target.group.Status(); status.Role != multiraft.RoleLeader && !input.AllowsFollower {
		return multiraft.ToRPCError(&multiraft.NotLeaderError{Group: multiraft.GroupID(input.Group), Leader: status.Leader})
	}
	if input.Query != nil {
		input.Query.ArrivalUnixNano = target.clock.Now().UnixNano()
	}
	if query := input.Query; query.GetAllowsStale() && (query.Type == journalpb.Query_LIST_NAMESPACES || query.Type == journalpb.Query_PREVIEW_COMMIT) {
		current := s.getReplica(multiraft.GroupID(input.Group))
		if current == nil {
			return rpc.Errorf(rpc.Unavailable, "this node has no replica of group %d", input.Group)
		}
		s.enqueueScan(pendingQuery{group: target.group, query: query, request: request, replica: current})
		return nil
	}
	select {
	case target.queries <- pendingQuery{group: target.group, query: input.Query, request: request}:
		return nil
	default:
		return rpc.Errorf(rpc.Overloaded, "the shard has %d queued reads", maxQueuedQueries)
	}
}

// answerQueries runs until ctx ends. The queries that arrive before a round
// starts share its read barrier and one snapshot.
func (s *Service) answerQueries(ctx context.Context, source *endpoint) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-source.queries:
			batch, err := s.collectQueries(ctx, source, first)
			if err != nil {
				failQueries(batch, err)
			} else {
				s.answerFromSnapshot(s.dispatchScans(batch))
			}
		}
	}
}

// collectQueries waits for a read barrier and returns the queries that precede it.
func (s *Service) collectQueries(ctx context.Context, source *endpoint, first pendingQuery) ([]pendingQuery, error) {
	current := s.getReplica(source.group.Status().Group)
	countQueued := sync.OnceValue(func() int { return len(source.queries) })
	err := waitForReadBarrier(ctx, source.group, func() { countQueued() })
	batch := append(make([]pendingQuery, 0, 1+countQueued()), first)
	for len(batch) < cap(batch) {
		batch = append(batch, <-source.queries)
	}
	s.metrics.queries.Add(float64(len(batch)))
	for index := range batch {
		batch[index].replica = current
	}
	return batch, err
}

// waitForReadBarrier returns nil once the local replica has applied everything that was committed before onRoundStart ran.
func waitForReadBarrier(ctx context.Context, group *multiraft.Group, onRoundStart func()) error {
	ctx, cancel := context.WithTimeout(ctx, readBarrierTimeout)
	defer cancel()
	return group.ReadIndexDeferred(ctx, onRoundStart)
}

// dispatchScans passes the expensive queries of batch to answerScans and returns the others.
func (s *Service) dispatchScans(batch []pendingQuery) []pendingQuery {
	pointQueries := batch[:0]
	for _, pending := range batch {
		if isPointQuery(pending.query) {
			pointQueries = append(pointQueries, pending)
		} else {
			s.enqueueScan(pending)
		}
	}
	return pointQueries
}

func (s *Service) enqueueScan(pending pendingQuery) {
	queue := s.selectQueue(pending.query)
	select {
	case queue <- pending:
	default:
		s.refuseRequest(pending.request, rpc.Errorf(rpc.Overloaded, "the node has %d queued scans", cap(queue)))
	}
}

func (s *Service) selectQueue(query *journalpb.Query) chan<- pendingQuery {
	switch query.GetType() {
	case journalpb.Query_FIND_MISSING_BLOCKS, journalpb.Query_PREVIEW_COMMIT:
		return s.saveReads
	case journalpb.Query_READ_JOURNAL, journalpb.Query_GET_HEADS:
		return s.journalReads
	case journalpb.Query_SEARCH_NAMES:
		return s.searches
	default:
		return s.scans
	}
}

// startScanWorkers gives searches an eighth of the cores, listings a quarter and catch-up a half, because the Go scheduler has no priorities.
func (s *Service) startScanWorkers(ctx context.Context) {
	coreCount := runtime.GOMAXPROCS(0)
	for queue, count := range map[chan pendingQuery]int{s.saveReads: maxConcurrentScans, s.journalReads: coreCount / 2, s.scans: coreCount / 4} {
		for range min(max(count, minConcurrentScans), maxConcurrentScans) {
			s.workers.Go(func() { s.answerScans(ctx, queue) })
		}
	}
	for range min(max(coreCount/coresPerSearchWorker, 1), maxConcurrentScans) {
		s.workers.Go(func() { s.answerScans(ctx, s.searches) })
	}
}

func isPointQuery(query *journalpb.Query) bool {
	switch query.GetType() {
	case journalpb.Query_GET_NAMESPACE, journalpb.Query_GET_SUMMARY, journalpb.Query_STAT_FILE, journalpb.Query_OPEN_FILE, journalpb.Query_READ_PAGE, journalpb.Query_GET_ACCOUNT_VERSION:
		return true
	case journalpb.Query_GET_HEADS:
		return 2*len(query.Heads) <= maxPointQueryCost // A member and a head for each.
	case journalpb.Query_FIND_MISSING_BLOCKS:
		return len(query.Blocks) <= maxPointQueryCost*block.PackedRefSize
	case journalpb.Query_PREVIEW_COMMIT:
		return journal.EstimateCost(query.Command) <= maxPointQueryCost
	default:
		return false
	}
}

func (s *Service) answerScans(ctx context.Context, queue <-chan pendingQuery) {
	for {
		select {
		case <-ctx.Done():
			return
		case pending := <-queue:
			s.answerFromSnapshot([]pendingQuery{pending})
		}
	}
}

// answerFromSnapshot answers queries of one group that have passed their read barrier.
func (s *Service) answerFromSnapshot(batch []pendingQuery) {
	if len(batch) == 0 {
		return
	}
	answers, answerBytes := make([]*journalpb.Answer, 0, len(batch)), 0
	sendAnswers := func() {
		for index, answer := range answers {
			finishRequest(batch[index].request, answer, nil)
		}
		batch, answers, answerBytes = batch[len(answers):], answers[:0], 0
	}
	err := batch[0].group.View(func(state kv.Reader) error {
		if !batch[0].replica.isOpen() {
			return errReplicaClosed
		}
		for _, pending := range batch {
			answer := &journalpb.Answer{Refusal: pending.replica.checkHistory(pending.group, pending.query.GetHistoryId())}
			if answer.Refusal == nil {
				answer = s.nameIndexes.answerQuery(pending.group, state, pending.query)
			}
			if err := state.Err(); err != nil {
				return err
			}
			if pending.replica.recordRefusedDamage(answer.Refusal); len(answer.DamagedRecords) > 0 {
				pending.replica.recordDamage(answer.DamagedRecords[0].Description)
			}
			if answers, answerBytes = append(answers, answer), answerBytes+answer.SizeVT(); answerBytes > maxHeldAnswerBytes {
				sendAnswers()
			}
		}
		return nil
	})
	sendAnswers()
	failQueries(batch, err)
}

func failQueries(batch []pendingQuery, err error) {
	for _, pending := range batch {
		finishRequest(pending.request, nil, multiraft.ToRPCError(err))
	}
}
