//go:build !linux

package load

import (
	"context"
	"net"
)

// newDialFunction returns the default dialer, because only Linux routes all of 127.0.0.0/8 by default.
func newDialFunction(_, _ int) func(context.Context, string, string) (net.Conn, error) {
	return (&net.Dialer{Timeout: requestTimeout}).DialContext
}
