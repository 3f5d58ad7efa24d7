package client

import (
	"fmt"
	"net/url"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/tessera-drive/tessera/api"
)

// gateway is the state of the gateway in use. A failover replaces it.
type gateway struct {
	client  *Client
	baseURL *url.URL
	channel atomic.Pointer[channel]
	// lacksChannel is set while the gateway answers HTTP requests, but a channel to it delivers nothing.
	lacksChannel atomic.Bool
	// isProxied is set if a reverse proxy has responded. Each HTTP request may then reach another gateway.
	isProxied atomic.Bool

	// progress is the last time at which an HTTP request moved bytes.
	progress activityClock
	probes   singleflight.Group
	// isSilent is set when the channel is abandoned for its silence.
	isSilent atomic.Bool
}

func (c *Client) newGateway(baseURL *url.URL) *gateway {
	target := &gateway{client: c, baseURL: baseURL}
	target.lacksChannel.Store(!c.login.Load().hasToken)
	return target
}

// getChannel returns the channel if it accepts new streams, or nil.
func (g *gateway) getChannel() *channel {
	if active := g.channel.Load(); active != nil && !active.isRetired.Load() {
		return active
	}
	return nil
}

// isWatched reports whether heartbeats show that the gateway runs and reaches a quorum.
func (g *gateway) isWatched() bool {
	active := g.getChannel()
	return active != nil && active.hasSubscriptions()
}

func (g *gateway) retireChannel() {
	if active := g.channel.Load(); active != nil {
		active.retire()
	}
}

// wrapError adds the URL to an error of the transport.
func (g *gateway) wrapError(err error) error {
	if err == nil || api.GetCode(err) != "" {
		return err
	}
	return gatewayError{g.baseURL.String(), err}
}

// gatewayError is a failure to get a response from the gateway at baseURL.
type gatewayError struct {
	baseURL string
	cause   error
}

func (e gatewayError) Error() string { return fmt.Sprintf("gateway %s: %v", e.baseURL, e.cause) }
func (e gatewayError) Unwrap() error { return e.cause }
