package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/devicewire"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	// connectionAttemptDelay is how long an attempt may wait for its TCP connection before the next gateway is tried too.
	connectionAttemptDelay = 250 * time.Millisecond
	// A connected attempt may take hedgeDelay. A save has less time, and so have entries after a silence.
	hedgeDelay, urgentHedgeDelay = 2500 * time.Millisecond, time.Second
	// A round-robin proxy may choose the gateway that has just gone silent.
	proxiedHedgeDelay = 400 * time.Millisecond
	// minSearchWidth is the number of attempts that a search may make at one URL, which may be a proxy's.
	minSearchWidth = 3
	upgradeTimeout = 10 * time.Second
	// Each pending attempt beyond this count doubles the hedge delays, because the device's own link is then the likely cause.
	maxPromptHedgeCount = 2
	// A client that has reached no other URL ignores advisory moves for returnBackoff, because each costs the gateway a handshake.
	returnBackoff = 30 * time.Second
)

var errUpgradeTimeout = fmt.Errorf("%w: no channel within %s", errUnresponsive, upgradeTimeout)

// channelSearch races upgrades at successive gateways. It never abandons a slow attempt for a new one,
// because under overload that would waste the handshakes that the gateways complete; see journal/reconnection.md.
type channelSearch struct {
	client *Client
	// replaced is the channel that is still in use during the search, or nil.
	replaced *channel
	isUrgent atomic.Bool
	cancel   context.CancelFunc
	done     chan struct{}
	err      error // Valid once done is closed.

	pending      []*upgradeAttempt
	latest       *gateway
	attemptCount int
	results      chan *upgradeAttempt
}

// upgradeAttempt ends with err, or with a gateway that has or lacks a channel.
type upgradeAttempt struct {
	gateway   *gateway
	target    dialTarget
	startTime time.Time
	// hasResponded is set by a refusal that the attempt retries.
	hasResponded atomic.Bool
	// needsProof is set if a channel must answer a request before it is used.
	needsProof bool
	channel    *channel
	// siteURLs has the gateways that share the site of the one that opened channel.
	siteURLs []string
	err      error
}

// connect returns the gateway in use and its channel, which is nil if the gateway lacks one.
// A request, which passes isUrgent, waits until an avoided channel is replaced. A watch uses that channel meanwhile.
func (c *Client) connect(ctx context.Context, isUrgent bool) (*gateway, *channel, error) {
	for {
		current := c.gateway.Load()
		active := current.getChannel()
		if active != nil && (!isUrgent || !active.isAvoided.Load()) {
			return current, active, nil
		}
		if active == nil && current.lacksChannel.Load() {
			c.retryChannelIfDue()
			return current, nil, nil
		}
		search := c.joinSearch(active, isUrgent)
		select {
		case <-search.done:
		case <-ctx.Done():
			return nil, nil, context.Cause(ctx)
		}
		if search.err != nil {
			return nil, nil, search.err
		}
	}
}

// isAdvisory reports whether request comes from a gateway that goes on serving, and only names a better one.
func isAdvisory(request *devicewire.GoAway) bool {
	return request != nil && !request.IsUrgent && request.URL != ""
}

func (c *Client) ignoresGoAway(request devicewire.GoAway) bool {
	returnTime := c.returnTime.Load()
	return isAdvisory(&request) && returnTime != nil && time.Since(*returnTime) < returnBackoff
}

// replaceChannel starts to look for another gateway, while replaced stays in use.
func (c *Client) replaceChannel(replaced *channel) {
	if c.gateway.Load().getChannel() == replaced {
		request := replaced.goAway.Load()
		c.joinSearch(replaced, request == nil || request.IsUrgent)
	}
}

func (c *Client) joinSearch(replaced *channel, isUrgent bool) *channelSearch {
	c.searchMutex.Lock()
	defer c.searchMutex.Unlock()
	if c.search == nil {
		ctx, cancel := context.WithCancel(context.Background())
		search := &channelSearch{client: c, replaced: replaced, cancel: cancel, done: make(chan struct{}), results: make(chan *upgradeAttempt)}
		c.search = search
		go search.run(ctx)
	}
	if isUrgent {
		c.search.isUrgent.Store(true)
	}
	return c.search
}

// cancelSearch returns once the current search can no longer install a channel.
func (c *Client) cancelSearch() {
	c.searchMutex.Lock()
	search := c.search
	c.searchMutex.Unlock()
	if search != nil {
		search.cancel()
		<-search.done
	}
}

func (s *channelSearch) run(ctx context.Context) {
	if s.err = s.runAttempts(ctx); s.err != nil && s.replaced != nil {
		_ = wait.Sleep(ctx, outageRetryDelay) // It paces the searches of a channel that stays silent.
	}
	s.cancel()
	s.client.searchMutex.Lock()
	s.client.search = nil
	s.client.searchMutex.Unlock()
	close(s.done)
	for range s.pending {
		if loser := <-s.results; loser.channel != nil {
			loser.channel.retire()
		}
	}
}

// isNeeded is false once the client has a channel that works.
func (s *channelSearch) isNeeded() bool {
	active := s.client.gateway.Load().getChannel()
	return active == nil || active == s.replaced && (active.goAway.Load() != nil || active.isAvoided.Load() || active.isSilent())
}

// runAttempts fails once every attempt has failed.
func (s *channelSearch) runAttempts(ctx context.Context) error {
	if !s.isNeeded() {
		return nil
	}
	first := s.client.gateway.Load()
	if s.replaced != nil {
		first = s.client.newReplacement(first, s.replaced.goAway.Load())
	}
	s.startAttempt(ctx, first)
	timer := time.NewTimer(connectionAttemptDelay)
	defer timer.Stop()
	for s.isNeeded() {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
			if schedulingLag.measureLag(); s.isHedgeDue() {
				s.startNextAttempt(ctx)
			}
			timer.Reset(watchdogInterval + schedulingLag.getLag())
		case ended := <-s.results:
			s.pending = slices.DeleteFunc(s.pending, func(other *upgradeAttempt) bool { return other == ended })
			if ended.err == nil {
				s.adoptGateway(ended)
				return nil
			}
			if ctx.Err() != nil {
				return nil
			}
			if api.GetCode(ended.err) == api.CodeUnauthenticated {
				return ended.err
			}
			// The callers of connect retry with a backoff, but a replacement has none.
			if len(s.pending) == 0 && (s.replaced == nil || !s.startNextAttempt(ctx)) {
				s.skipFailedGateways()
				return ended.gateway.wrapError(ended.err)
			}
		}
	}
	return nil
}

// skipFailedGateways makes the next search begin after the last attempt of this one.
func (s *channelSearch) skipFailedGateways() {
	if current := s.client.gateway.Load(); current.getChannel() == nil {
		s.client.gateway.CompareAndSwap(current, s.client.newSuccessor(s.latest))
	}
}

// isHedgeDue reports whether no pending attempt is likely to succeed in time.
func (s *channelSearch) isHedgeDue() bool {
	delay := hedgeDelay
	if s.replaced != nil && s.replaced.gateway.isProxied.Load() && s.isUrgent.Load() {
		delay = proxiedHedgeDelay
	} else if s.isUrgent.Load() {
		delay = urgentHedgeDelay
	}
	doublingCount := max(0, len(s.pending)-maxPromptHedgeCount)
	return !slices.ContainsFunc(s.pending, func(pending *upgradeAttempt) bool {
		isConnected, age := pending.target.socket.Load() != nil, time.Since(pending.startTime)-wakeupsPerUpgrade*schedulingLag.getLag()
		return pending.hasResponded.Load() || age < connectionAttemptDelay<<doublingCount || isConnected && age < delay<<doublingCount
	})
}

// startNextAttempt reports whether a gateway was left to try.
func (s *channelSearch) startNextAttempt(ctx context.Context) bool {
	width := len(*s.client.baseURLs.Load())
	if width == 1 {
		width = minSearchWidth
	}
	if s.attemptCount >= width {
		return false
	}
	s.startAttempt(ctx, s.client.newSuccessor(s.latest))
	return true
}

func (s *channelSearch) startAttempt(ctx context.Context, target *gateway) {
	started := &upgradeAttempt{gateway: target, target: dialTarget{baseURL: target.baseURL}, startTime: time.Now()}
	previous := s.client.gateway.Load().channel.Load()
	started.needsProof = target.lacksChannel.Load() || s.client.isChannelSuspect.Load() || previous != nil && previous.isSilent() && !previous.hasDelivered.Load()
	s.latest, s.pending = target, append(s.pending, started)
	s.attemptCount++
	go func() {
		ctx, cancel := context.WithTimeoutCause(context.WithValue(ctx, dialTargetKey{}, &started.target), upgradeTimeout, errUpgradeTimeout)
		defer cancel()
		if started.err = started.run(ctx); started.err != nil && ctx.Err() != nil && api.GetCode(started.err) == "" {
			started.err = context.Cause(ctx)
		}
		s.results <- started
	}()
}

// adoptGateway moves the client to winner. Requests on a silent or slow channel fail before they are retried on the new one.
func (s *channelSearch) adoptGateway(winner *upgradeAttempt) {
	if !s.isNeeded() {
		if winner.channel != nil {
			winner.channel.retire()
		}
		return
	}
	if winner.channel != nil {
		winner.gateway.channel.Store(winner.channel)
		s.client.channelRetry.reset()
		s.client.orderGatewaysBySite(winner.gateway.baseURL, winner.siteURLs)
	} else {
		s.client.channelRetry.postpone()
	}
	winner.gateway.lacksChannel.Store(winner.channel == nil)
	winner.gateway.isSilent.Store(false)
	previous := s.client.gateway.Swap(winner.gateway)
	if replaced := previous.getChannel(); previous != winner.gateway && replaced != nil {
		if winner.gateway.baseURL == previous.baseURL && isAdvisory(replaced.goAway.Load()) {
			s.client.returnTime.Store(new(time.Now()))
		}
		// Requests that are repeated at the same slow gateway might never finish.
		hasMoved := winner.gateway.baseURL != previous.baseURL || previous.isProxied.Load()
		if request := replaced.goAway.Load(); request != nil && request.IsUrgent && hasMoved {
			replaced.abandon(errSlowGateway)
		} else if replaced.isSilent() {
			replaced.abandon(errSilentChannel)
		}
		replaced.retire()
	}
}
