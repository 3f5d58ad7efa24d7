package client

import (
	"errors"

	"github.com/tessera-drive/tessera/api"
)

// minProxyBodyLimit is below any real limit on request bodies. A 413 for a smaller body is one more foreign response.
const minProxyBodyLimit = 4 << 10

// ErrProxyBodyLimit matches an api.CodeTooLarge problem that a proxy has caused. No gateway has
// seen that attempt, so it says nothing about earlier attempts with the same idempotency key.
var ErrProxyBodyLimit = errors.New("request exceeds the body limit of a proxy")

type bodyLimitError struct{ *api.Problem }

func (e bodyLimitError) Unwrap() []error { return []error{e.Problem, ErrProxyBodyLimit} }

// recordProxyRefusal describes a 413 that no gateway sent, and makes later block uploads smaller.
func (c *Client) recordProxyRefusal(bodySize int) error {
	if known := c.refusedBodySize.Load(); known == 0 || int64(bodySize) < known {
		c.refusedBodySize.Store(int64(bodySize))
	}
	return bodyLimitError{api.NewProblem(api.CodeTooLarge,
		"a proxy in front of the gateways refused a request of %d bytes; raise its limit on request bodies (client_max_body_size in nginx)", bodySize)}
}

// isLikelyRefused reports whether a proxy has refused a body of about bodySize bytes or fewer.
func (c *Client) isLikelyRefused(bodySize int) bool {
	refused := c.refusedBodySize.Load()
	return refused > 0 && int64(bodySize) > refused*3/4
}
