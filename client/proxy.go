package client

import "github.com/tessera-drive/tessera/api"

// recordProxyRefusal describes a 413 that no gateway sent, and makes later block uploads smaller.
func (c *Client) recordProxyRefusal(bodySize int) *api.Problem {
	if known := c.refusedBodySize.Load(); known == 0 || int64(bodySize) < known {
		c.refusedBodySize.Store(int64(bodySize))
	}
	return api.NewProblem(api.CodeTooLarge,
		"a proxy in front of the gateways refused a request of %d bytes; raise its limit on request bodies (client_max_body_size in nginx)", bodySize)
}

// isLikelyRefused reports whether a proxy has refused a body of about bodySize bytes or fewer.
func (c *Client) isLikelyRefused(bodySize int) bool {
	refused := c.refusedBodySize.Load()
	return refused > 0 && int64(bodySize) > refused*3/4
}
