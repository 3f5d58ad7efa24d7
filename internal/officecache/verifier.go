package officecache

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/officecache/grant"
)

const (
	verifierRefreshInterval = 2 * time.Second
	// maxVerifierAge bounds the drift of this machine's clock, and the use of a key that a restore has replaced.
	maxVerifierAge = time.Minute
)

var errNoVerifier = api.NewProblem(api.CodeUnavailable, "the cache has not reached a gateway within %s, so it cannot check grants", maxVerifierAge)

// verifier checks grants against the cluster's key and time. The setting of this machine's clock does not matter.
type verifier struct {
	state atomic.Pointer[verifierState]
}

type verifierState struct {
	publicKey   []byte
	refreshTime time.Time
	// The cluster's time was at most clusterTime at localTime.
	clusterTime, localTime time.Time
}

// getElapsedTime takes the larger result of both clocks, because the monotonic one stops while the machine is suspended.
func getElapsedTime(start, now time.Time) time.Duration {
	return max(now.Sub(start), now.Round(0).Sub(start))
}

// getLatestClusterTime returns an upper bound of the cluster's time at now, so that a grant expires early rather than late.
func (s *verifierState) getLatestClusterTime(now time.Time) time.Time {
	return s.clusterTime.Add(getElapsedTime(s.localTime, now))
}

// refresh requests a sample from a gateway.
func (v *verifier) refresh(ctx context.Context, gateways Gateways) error {
	ctx, cancel := context.WithTimeout(ctx, maxVerifierAge/4)
	defer cancel()
	sendTime := time.Now()
	sample, err := gateways.GetCacheVerifier(ctx)
	if err == nil {
		v.recordSample(sample, sendTime, time.Now())
	}
	return err
}

// recordSample keeps the previous bound if that is tighter and sample does not contradict it. A saturated link delays samples.
func (v *verifier) recordSample(sample api.CacheVerifier, sendTime, receiveTime time.Time) {
	next := &verifierState{publicKey: sample.PublicKey, refreshTime: receiveTime, clusterTime: sample.Time, localTime: sendTime}
	if previous := v.state.Load(); previous != nil {
		if bound := previous.getLatestClusterTime(receiveTime); !bound.Before(sample.Time) && bound.Before(next.getLatestClusterTime(receiveTime)) {
			next.clusterTime, next.localTime = bound, receiveTime
		}
	}
	v.state.Store(next)
}

// getState returns nil unless grants can be checked at now.
func (v *verifier) getState(now time.Time) *verifierState {
	if state := v.state.Load(); state != nil && getElapsedTime(state.refreshTime, now) <= maxVerifierAge {
		return state
	}
	return nil
}

// checkGrant returns the claims of token, and the local time until which it holds: extension after its expiry, and at most one lifetime from now.
func (v *verifier) checkGrant(token string, purpose grant.Purpose, extension time.Duration, now time.Time) (claims grant.Claims, deadline time.Time, err error) {
	state := v.getState(now)
	if state == nil {
		return claims, deadline, errNoVerifier
	}
	if claims, err = grant.Verify(state.publicKey, token, purpose); err != nil {
		return claims, deadline, err
	}
	remaining := claims.GetExpiry().Sub(state.getLatestClusterTime(now)) + extension
	if remaining <= 0 {
		return claims, deadline, grant.ErrExpired
	}
	return claims, now.Add(min(remaining, api.CacheGrantLifetime)), nil
}
