package netio

import "net/netip"

// IsLoopback reports whether host, a name or IP address without a port, is on the loopback interface.
func IsLoopback(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}
