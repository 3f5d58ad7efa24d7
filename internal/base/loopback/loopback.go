// Package loopback recognizes the hosts to which a connection needs no encryption.
package loopback

import "net/netip"

// ContainsHost reports whether host, a name or IP address without a port, is on the loopback interface.
func ContainsHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && address.IsLoopback()
}
