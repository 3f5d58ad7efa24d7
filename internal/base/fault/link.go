//go:build faults

package fault

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	packetSize = 1460
	// retransmissionTimeout is the minimum of Linux. A lost packet also delays every later frame.
	retransmissionTimeout = 200 * time.Millisecond
	// transmissionUnit is the share of the bandwidth that a connection gets in one turn.
	transmissionUnit = 16 << 10
	// minSleepTime keeps timer granularity from capping the frame rate.
	minSleepTime = 2 * time.Millisecond
)

// bandwidth is shared by all connections of the process.
var bandwidth struct {
	sync.Mutex
	busyUntil time.Time
}

// Link applies Conditions.Links to one direction of a connection, and keeps its frames in order.
type Link struct {
	transmission, propagation serialQueue
}

// IsImpaired reports whether the next frame to peerAddress must go through Send.
func (l *Link) IsImpaired(peerAddress string) bool {
	return findLinkConditions(peerAddress) != nil || l.transmission.isBusy() || l.propagation.isBusy()
}

// Send calls deliver when a frame of size bytes would arrive at peerAddress. It does not block.
func (l *Link) Send(peerAddress string, size int, deliver func()) {
	l.transmission.addJob(func() {
		for remaining := size; remaining > 0; remaining -= transmissionUnit {
			if current := findLinkConditions(peerAddress); current != nil && current.BytesPerSecond > 0 {
				waitForBandwidth(min(remaining, transmissionUnit), current.BytesPerSecond)
			}
		}
		arrivalTime := time.Now()
		if current := findLinkConditions(peerAddress); current != nil {
			arrivalTime = arrivalTime.Add(current.Delay)
			if rand.Float64() >= math.Pow(1-current.LossFraction, float64(1+size/packetSize)) {
				arrivalTime = arrivalTime.Add(retransmissionTimeout)
			}
		}
		l.propagation.addJob(func() {
			time.Sleep(time.Until(arrivalTime))
			deliver()
		})
	})
}

func findLinkConditions(peerAddress string) *LinkConditions {
	links := conditions.Load().Links
	for index := range links {
		if slices.Contains(links[index].Addresses, peerAddress) {
			return &links[index]
		}
	}
	return nil
}

func waitForBandwidth(size int, bytesPerSecond int64) {
	bandwidth.Lock()
	delay := max(time.Until(bandwidth.busyUntil), 0) + time.Duration(size)*time.Second/time.Duration(bytesPerSecond)
	bandwidth.busyUntil = time.Now().Add(delay)
	bandwidth.Unlock()
	if delay >= minSleepTime {
		time.Sleep(delay)
	}
}

// serialQueue runs jobs in order, on a goroutine that exists while there are any.
type serialQueue struct {
	mutex sync.Mutex
	jobs  []func() // The first one is running.
}

func (q *serialQueue) isBusy() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.jobs) > 0
}

func (q *serialQueue) addJob(job func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.jobs = append(q.jobs, job); len(q.jobs) == 1 {
		go q.runJobs()
	}
}

func (q *serialQueue) runJobs() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.jobs) > 0 {
		job := q.jobs[0]
		q.mutex.Unlock()
		job()
		q.mutex.Lock()
		q.jobs[0], q.jobs = nil, q.jobs[1:]
	}
}
