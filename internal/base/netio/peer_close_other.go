//go:build !linux

package netio

// IsClosedByPeer returns false, which means unknown.
func (*Conn) IsClosedByPeer() bool { return false }
