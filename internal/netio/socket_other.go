//go:build !linux

package netio

import "net"

func wrapSocket(conn net.Conn) net.Conn { return conn }
