package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/workclass"
	"github.com/tessera-drive/tessera/internal/cluster/placement"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// Reads of up to maxSmallReadSize share the connections, and so the system calls, of small writes and pins.
const maxSmallReadSize = 16 << 10

// unreadableHint marks the rpc.NotFound of a node that holds the block, and whose read failed with an I/O error.
const unreadableHint = "unreadable"

// errUnreadable replaces ErrNotFound if a reply had unreadableHint.
var errUnreadable = fmt.Errorf("%w: the holders of the block cannot read it", ErrUnavailable)

// Read returns the bytes of a block from the first holder whose copy has the right SHA-256. The
// caller owns the result.
func (c *Client) Read(ctx context.Context, ref block.Ref) ([]byte, error) {
	return c.readBlock(ctx, newBlockRequest(methodRead, ref), true)
}

// readBlock returns ErrNotFound only after two passes over the holders, the second under a current
// map: during one pass a rebalance can move the block to a node that has already answered.
func (c *Client) readBlock(ctx context.Context, request readRequest, shouldAskDownNodes bool) (data []byte, err error) {
	ref := request.ref
	if err := ref.Validate(); err != nil {
		return nil, err
	}
	credit := admission{queue: &c.readCredits[request.classify(ctx)], timeout: RequestTimeout.Get(c.settings)}
	runPass := func(deadline *time.Time) (err error) {
		if err := credit.acquire(ctx, &ticket{byteCount: int64(request.getSize())}, deadline); err != nil {
			return err
		}
		data, err = c.readFromHolders(ctx, request, c.intake.orderHolders(c.getView().locateHolders(ref.Hash), ref, shouldAskDownNodes), &credit, *deadline)
		credit.release(err == nil)
		return err
	}
	err = c.runWithRetries(ctx, func(_ *clusterView, deadline *time.Time) error {
		if err := runPass(deadline); !errors.Is(err, ErrNotFound) && !errors.Is(err, errUnreadable) {
			return err
		}
		if err := c.refreshMap(ctx, *deadline); err != nil {
			return err
		}
		return runPass(deadline)
	})
	return data, err
}

// orderForRead puts responsive nodes first, and among their members those that were not slow, then the nearby ones.
// The hash selects the first member otherwise, so that each block occupies the page cache of one node in a site.
func (l *holderList) orderForRead(hash block.Hash, shouldIncludeDownNodes bool) []holder {
	ordered := make([]holder, 0, len(l.holders))
	responsiveCount, responsiveMemberCount := 0, 0
	for index := range l.holders {
		if index < placement.MemberCount {
			index = (index + int(hash[block.HashSize-1])) % placement.MemberCount
		}
		switch candidate := l.holders[index]; {
		case candidate.isResponsive() && candidate.isNearby && index < placement.MemberCount:
			ordered = slices.Insert(ordered, 0, candidate)
			responsiveCount++
		case candidate.isResponsive():
			ordered = slices.Insert(ordered, responsiveCount, candidate)
			responsiveCount++
		case candidate.IsUp() || shouldIncludeDownNodes && candidate.State != placement.Removed:
			ordered = append(ordered, candidate)
		}
		if index < placement.MemberCount {
			responsiveMemberCount = responsiveCount
		}
	}
	slices.SortStableFunc(ordered[:responsiveMemberCount], func(a, b holder) int {
		return cmp.Compare(a.health.getReadCost(), b.health.getReadCost())
	})
	return ordered
}

type readReply struct {
	source  holder
	data    []byte
	err     error
	latency time.Duration
}

// readFromHolders asks the next holder after each failure and, within the limit of c.readHedges, each hedge delay.
// It releases credit once it expects no bytes: the holders that have not answered are all down, or all overdue.
func (c *Client) readFromHolders(ctx context.Context, request readRequest, holders []holder, credit *admission, deadline time.Time) ([]byte, error) {
	ref, size, encoded := request.ref, request.getSize(), request.encode()
	class := request.classify(ctx)
	traffic, pool := c.selectReadLane(class, size)
	replies := make(chan readReply, len(holders))
	allHolders, delay := holders, c.getHedgeDelay(traffic)+estimateDiskTime(int64(size))
	timer := time.NewTimer(delay)
	defer timer.Stop()
	var failure error
	absence := ErrNotFound
	firstStartTime, nextReservedBytes, shouldAskNext := time.Now(), 0, true
	unansweredUpCount := 0
	for _, candidate := range holders {
		if candidate.IsUp() {
			unansweredUpCount++
		}
	}
	for unansweredCount := len(holders); unansweredCount > 0; {
		if unansweredUpCount == 0 {
			credit.release(false)
		}
		if len(holders) > 0 && shouldAskNext {
			source, startTime, reservedBytes := holders[0], time.Now(), nextReservedBytes
			holders = holders[1:]
			pool.Start(source.Address, request.method, encoded, func(body []byte, err error) {
				c.readHedges.finishHedge(reservedBytes)
				source.health.recordResult(startTime, err)
				if class == workclass.Interactive {
					source.health.recordLatency(time.Since(startTime), delay)
				}
				replies <- readReply{source, body, err, time.Since(startTime)}
			})
		}
		select {
		case reply := <-replies:
			unansweredCount, nextReservedBytes, shouldAskNext = unansweredCount-1, 0, true
			if c.verifyReply(request, reply) {
				traffic.latency.observe(reply.latency)
				c.intake.recordRead(c.getView().locateHolders(ref.Hash), ref, reply.source.ID)
				return reply.data, nil
			}
			if reply.source.IsUp() {
				unansweredUpCount--
			}
			if reply.err != nil && rpc.GetCode(reply.err) != rpc.NotFound {
				reply.source.health.avoidFor(failureBackoff)
				failure = reply.err
			} else if rpcError, isRPCError := errors.AsType[*rpc.Error](reply.err); isRPCError && rpcError.Hint == unreadableHint {
				absence = errUnreadable
			}
		case <-timer.C:
			isOverdue := isReadOverdue(&c.readCredits[class], pool, firstStartTime)
			if time.Until(deadline) <= 0 && (isOverdue || !c.mayExtendDeadline(deadline)) {
				return nil, errTimeout
			}
			if len(holders) == 0 && !c.getView().isOnlyGateway && isReaderIsolated(allHolders) {
				return nil, errIsolated
			}
			if len(holders) == 0 && isOverdue {
				credit.release(false)
			}
			if len(holders) > 0 {
				if nextReservedBytes, shouldAskNext = c.readHedges.admitHedge(size, isOverdue, &c.readCredits[class]); shouldAskNext {
					c.hedgeCount.WithLabelValues("read").Inc()
				}
			}
			timer.Reset(delay)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	if failure != nil {
		return nil, failure
	}
	return nil, fmt.Errorf("%w: hash %s, size %d", absence, ref.Hash, ref.Size)
}

// selectReadLane keeps the replies of interactive reads from waiting behind large blocks on a connection.
func (c *Client) selectReadLane(class workclass.Class, size uint32) (*lane, *rpc.Pool) {
	traffic := &c.reads
	if class == workclass.Interactive {
		traffic = &c.interactiveReads
	}
	if size <= maxSmallReadSize {
		return traffic, c.smallWrites.pool
	}
	return traffic, traffic.pool
}

// isReaderIsolated reports whether the control group reaches one of holders and this client reaches none.
func isReaderIsolated(holders []holder) bool {
	return slices.ContainsFunc(holders, holder.IsUp) &&
		!slices.ContainsFunc(holders, func(candidate holder) bool { return candidate.IsUp() && !candidate.health.isUnreachable() })
}

// verifyReply reports whether reply answers request. It tells a node that returned other bytes to check its copy.
func (c *Client) verifyReply(request readRequest, reply readReply) bool {
	if reply.err != nil {
		return false
	}
	if !request.isAnsweredBy(reply.data) {
		// If this is lost, the scrubber finds the copy.
		_ = c.reads.pool.Send(reply.source.Address, methodVerify, newBlockRequest(methodVerify, request.ref).encode())
		return false
	}
	return true
}

// estimateDiskTime returns the time in which a slow but working disk reads byteCount bytes.
func estimateDiskTime(byteCount int64) time.Duration {
	const timePerByte = 10 * time.Nanosecond // 100 MB/s.
	return time.Duration(byteCount) * timePerByte
}
