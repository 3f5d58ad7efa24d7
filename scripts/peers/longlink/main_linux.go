// Command longlink copies packets between two TUN devices at a fixed rate and with a fixed delay,
// for kernels without netem. It runs until it is killed. scripts/benchmark-large-files and scripts/measure-drive use it.
package main

import (
	"flag"
	"fmt"
	"log"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/base/bufferpool"
)

const maxPacketSize = 65535

type packet struct {
	data    []byte
	dueTime time.Time
}

func openDevice(name string) int {
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		log.Fatalf("open /dev/net/tun: %v", err)
	}
	request, err := unix.NewIfreq(name)
	if err == nil {
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		err = unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
	}
	if err != nil {
		log.Fatalf("create device %s: %v", name, err)
	}
	return descriptor
}

// forwardPackets drops a packet that would queue for longer than roundTrip.
func forwardPackets(source, destination int, bitsPerSecond float64, roundTrip time.Duration) {
	packets := make(chan packet, 1<<16)
	go func() {
		for next := range packets {
			time.Sleep(time.Until(next.dueTime))
			_, _ = unix.Write(destination, next.data) // A failure is a lost packet.
			bufferpool.Put(next.data)
		}
	}()
	var idleTime time.Time
	for buffer := make([]byte, maxPacketSize); ; {
		size, err := unix.Read(source, buffer)
		if now := time.Now(); err == nil && idleTime.Sub(now) <= roundTrip {
			if idleTime.Before(now) {
				idleTime = now
			}
			idleTime = idleTime.Add(time.Duration(float64(8*size) / bitsPerSecond * float64(time.Second)))
			packets <- packet{append(bufferpool.Get(size)[:0], buffer[:size]...), idleTime.Add(roundTrip / 2)}
		}
	}
}

func main() {
	megabitsPerSecond := flag.Float64("mbit", 1000, "rate in each direction")
	roundTrip := flag.Duration("round-trip", 40*time.Millisecond, "delay, both directions together")
	flag.Parse()
	first, second := openDevice(flag.Arg(0)), openDevice(flag.Arg(1))
	fmt.Println("ready")
	go forwardPackets(first, second, *megabitsPerSecond*1e6, *roundTrip)
	forwardPackets(second, first, *megabitsPerSecond*1e6, *roundTrip)
}
