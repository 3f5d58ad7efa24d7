package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
)

// Ports come from below the ephemeral range, so that no outgoing connection
// takes the port of a stopped node. A cluster claims ports in ranges, and
// listens on the first port of each range to keep other clusters out of it.
const (
	firstPort     = 10240
	portRangeSize = 64
	maxEndPort    = 32768
)

var portRangeCount = (readFirstEphemeralPort() - firstPort) / portRangeSize

// readFirstEphemeralPort returns maxEndPort if the range is unknown or leaves no ports below it.
func readFirstEphemeralPort() int {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Only Linux has this file.
	var port int
	if _, err := fmt.Sscan(string(text), &port); err != nil || port < firstPort+16*portRangeSize {
		return maxEndPort
	}
	return min(port, maxEndPort)
}

func formatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

func checkAddressIsFree(address string) error {
	// A concurrent fork would keep the probe listener open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

// PortAllocator assigns loopback ports that stay available while their node is stopped.
type PortAllocator struct {
	RangeStarts []int `json:"range_starts"`
	NextPort    int   `json:"next_port"`

	reservations []net.Listener
}

func (p *PortAllocator) reserveRange(start int) bool {
	listener, err := net.Listen("tcp", formatAddress(start))
	if err == nil {
		p.reservations = append(p.reservations, listener)
	}
	return err == nil
}

// ReserveRanges reserves each range in RangeStarts that no other allocator holds.
func (p *PortAllocator) ReserveRanges() {
	for _, start := range p.RangeStarts {
		p.reserveRange(start)
	}
}

// Release lets other clusters use the ports.
func (p *PortAllocator) Release() {
	for _, listener := range p.reservations {
		listener.Close()
	}
	p.reservations = nil
}

// AllocateAddress returns a loopback address with a free port.
func (p *PortAllocator) AllocateAddress() (string, error) {
	for range 10 * portRangeCount {
		if p.NextPort%portRangeSize == 0 {
			start := firstPort + rand.N(portRangeCount)*portRangeSize
			if !p.reserveRange(start) {
				continue
			}
			p.RangeStarts, p.NextPort = append(p.RangeStarts, start), start+1
		}
		address := formatAddress(p.NextPort)
		if p.NextPort++; checkAddressIsFree(address) == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("no free loopback port from %d to %d", firstPort, firstPort+portRangeCount*portRangeSize-1)
}
