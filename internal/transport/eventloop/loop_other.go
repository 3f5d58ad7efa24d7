//go:build !linux

package eventloop

import (
	"net"
	"time"
)

// Loop serves no connection on this platform.
type Loop struct{}

// New returns a loop that serves no connection.
func New(func() time.Duration) *Loop { return &Loop{} }

// SetWindow does nothing.
func (*Loop) SetWindow(Window) {}

// NewSocket returns nil, so the caller serves the connection with goroutines.
func (*Loop) NewSocket(net.Conn) Socket { return nil }
