package load

import (
	"context"
	"errors"
	"net"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// devicesPerSourceAddress keeps each loopback source address far below the ephemeral port range.
const devicesPerSourceAddress = 500

// newDialFunction returns a dialer that spreads connections to loopback gateways over many source addresses.
func newDialFunction(workerIndex, deviceIndex int) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		// Heartbeats detect dead streams, so TCP keep-alive would only add timers.
		dialer := net.Dialer{Timeout: requestTimeout, KeepAlive: -1}
		if strings.HasPrefix(address, "127.") {
			dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 1, byte(workerIndex), byte(1+deviceIndex/devicesPerSourceAddress))}
			dialer.Control = deferPortAllocation
		}
		return dialer.DialContext(ctx, network, address)
	}
}

// deferPortAllocation makes connect, not bind, choose the source port, so that only the 4-tuple must be unique.
func deferPortAllocation(_, _ string, connection syscall.RawConn) error {
	var optionError error
	err := connection.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return errors.Join(err, optionError)
}
