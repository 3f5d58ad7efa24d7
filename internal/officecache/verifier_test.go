package officecache

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/officecache/grant"
)

func TestGrantNeverOutlastsItsExpiryUnderAnyClockSkewAndDelay(t *testing.T) {
	issuer := grant.NewIssuer([]byte("secret"))
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawDuration := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
		var checker verifier
		now, skew, minRoundTrip := time.Unix(1e9, 0), drawDuration(2000*time.Hour)-1000*time.Hour, time.Hour
		for range 20 {
			outbound, inbound := drawDuration(time.Second), drawDuration(time.Second)
			minRoundTrip = min(minRoundTrip, outbound+inbound)
			checker.recordSample(api.CacheVerifier{PublicKey: issuer.GetPublicKey(), Time: now.Add(skew + outbound)}, now, now.Add(outbound+inbound))
			now = now.Add(outbound + inbound + drawDuration(verifierRefreshInterval))

			token := issuer.IssueGrant(grant.Request{Purpose: grant.PurposeRead, AuthorizationTime: now.Add(skew)}).Token
			_, deadline, err := checker.checkGrant(token, grant.PurposeRead, 0, now)
			require.NoError(t, err, "seed %d", seed)
			expiry := now.Add(api.CacheGrantLifetime)
			assert.WithinRange(t, deadline, expiry.Add(-minRoundTrip-time.Millisecond), expiry, "seed %d", seed)
			_, _, err = checker.checkGrant(token, grant.PurposeRead, 0, expiry)
			assert.ErrorIs(t, err, grant.ErrExpired, "seed %d", seed)
		}
	}
}

func TestVerifierFollowsAStepOfTheClusterTimeAndRefusesWithoutSamples(t *testing.T) {
	var checker verifier
	now := time.Unix(1e9, 0)
	assert.Nil(t, checker.getState(now))
	for _, step := range []time.Duration{0, time.Hour, -time.Hour} {
		checker.recordSample(api.CacheVerifier{Time: now.Add(step)}, now, now)
		assert.Equal(t, now.Add(step), checker.getState(now).getLatestClusterTime(now))
	}
	_, _, err := checker.checkGrant("", grant.PurposeRead, 0, now.Add(maxVerifierAge+time.Second))
	assert.ErrorIs(t, err, errNoVerifier)
}
