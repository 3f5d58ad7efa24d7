package route

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/tessera-drive/tessera/internal/base/clock"
	"github.com/tessera-drive/tessera/internal/transport/rpc"
)

// TCP, a relay or a paused receiver can hold a request long after its sender has given up, and after the credential that the
// sender checked was revoked. Each attempt of a change therefore has a Stamp, and the receiver refuses a late one. The refusal
// has the receiver's time, so a sender that still waits repeats the attempt whatever the two clocks show. See journal/late-requests.md.
const (
	// initialLifetime and maxClockLead, with the 4 s of a gateway's account lease, stay within the 7 s in which a revocation ends all work.
	initialLifetime = 2 * time.Second
	maxClockLead    = time.Second
	// The lifetime doubles after each refusal, so that a large request passes a slow link.
	maxLifetime = 64 * time.Second
)

// Stamp limits the time in which a receiver accepts an attempt. The zero value, which an earlier release sends, has no limit.
type Stamp struct {
	// SendUnixNano is by the receiver's wall clock, as far as the sender knows it.
	SendUnixNano, LifetimeNs int64
}

// CheckArrival returns an error with code rpc.Expired unless the attempt has arrived within its lifetime.
func (s Stamp) CheckArrival() error {
	if s.LifetimeNs == 0 {
		return nil
	}
	now, lifetime := time.Now(), time.Duration(s.LifetimeNs)
	if age := time.Duration(now.UnixNano() - s.SendUnixNano); age > lifetime || age < -maxClockLead {
		return newExpiredError(now, age, lifetime)
	}
	return nil
}

func newExpiredError(now time.Time, age, lifetime time.Duration) error {
	return &rpc.Error{Code: rpc.Expired, Hint: strconv.FormatInt(now.UnixNano(), 10), Message: fmt.Sprintf("the request has the age %s, the limit is %s", age, lifetime)}
}

// SendWithExpiry calls send until the node at address does not refuse its Stamp. send must check the requester again in each call.
func (r *Router) SendWithExpiry(address string, send func(Stamp) error) (err error) {
	for lifetime := initialLifetime; lifetime <= maxLifetime; lifetime *= 2 {
		stored, _ := r.clockOffsets.Load(address)
		offset, _ := stored.(time.Duration)
		sample := clock.Sample{SendTime: time.Now()}
		if err = send(Stamp{SendUnixNano: sample.SendTime.Add(offset).UnixNano(), LifetimeNs: int64(lifetime)}); rpc.GetCode(err) != rpc.Expired {
			return err
		}
		refusal, _ := errors.AsType[*rpc.Error](err)
		if receiverUnixNano, err := strconv.ParseInt(refusal.Hint, 10, 64); err == nil {
			sample.PeerTime, sample.ReceiveTime = time.Unix(0, receiverUnixNano), time.Now()
			r.clockOffsets.Store(address, sample.GetOffset(sample.ReceiveTime))
		}
	}
	return rpc.Errorf(rpc.Unavailable, "no request has reached %s in time: %v", address, err)
}

// CallWithExpiry is Call for a change. buildRequest precedes each attempt, and its error ends the call.
// mayBeApplied reports that some attempt had an unknown outcome, so that a refusal of a later one proves nothing.
func (r *Router) CallWithExpiry(ctx context.Context, group uint32, method rpc.Method,
	buildRequest func(Stamp) (rpc.Marshaler, error), response rpc.Unmarshaler) (mayBeApplied bool, err error) {
	var buildError error
	err = r.Do(ctx, group, func(ctx context.Context, address string) error {
		return r.SendWithExpiry(address, func(stamp Stamp) error {
			var request rpc.Marshaler
			if request, buildError = buildRequest(stamp); buildError != nil {
				return rpc.Errorf(rpc.PermissionDenied, "%v", buildError) // Do retries no such error.
			}
			err := r.callAddress(ctx, address, method, request, response)
			mayBeApplied = mayBeApplied || rpc.IsUnavailable(err)
			return err
		})
	})
	return mayBeApplied, cmp.Or(buildError, err)
}

// NewUnknownOutcomeError replaces a refusal, which would promise that nothing has changed or will, after an attempt with an unknown outcome.
func NewUnknownOutcomeError(refusal error) error {
	return rpc.Errorf(rpc.Unavailable, "the outcome is unknown, and the retry was refused: %v", refusal)
}
