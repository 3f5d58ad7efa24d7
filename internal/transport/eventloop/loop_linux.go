package eventloop

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// After maxRoundDuration, the remaining readers of a round run on their own goroutines.
const maxRoundDuration = 2 * time.Millisecond

// Loop serves sockets. It holds a goroutine and descriptors only while it has a socket, so it needs no closing.
type Loop struct {
	getPollInterval func() time.Duration
	window          Window

	mutex sync.Mutex
	// poller is nil while sockets is empty.
	poller  *poller
	sockets map[int32]*epollSocket
	// acceptsTasks is set while the loop is certain to run tasks without being woken.
	acceptsTasks bool
	tasks        []func()
}

// New returns a loop that polls every getPollInterval() while it is busy. An interval of 0 disables polling.
func New(getPollInterval func() time.Duration) *Loop {
	return &Loop{getPollInterval: getPollInterval, sockets: map[int32]*epollSocket{}}
}

// SetWindow must be called before the first NewSocket.
func (l *Loop) SetWindow(window Window) { l.window = window }

func (s *epollSocket) TrySchedule(task func()) bool {
	s.loop.mutex.Lock()
	defer s.loop.mutex.Unlock()
	// The loop cannot end, and discard task, while it has this socket.
	isScheduled := s.loop.acceptsTasks && s.isRegistered
	if isScheduled {
		s.loop.tasks = append(s.loop.tasks, task)
	}
	return isScheduled
}

func (l *Loop) addSocket(socket *epollSocket) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isFirst := l.poller == nil
	if socket.poller = l.poller; isFirst {
		if socket.poller, err = newPoller(); err != nil {
			return err
		}
	}
	if err := socket.poller.changeInterest(unix.EPOLL_CTL_ADD, socket.descriptor, unix.EPOLLIN); err != nil {
		if isFirst {
			socket.poller.close()
		}
		return err
	}
	l.poller, l.sockets[int32(socket.descriptor)], socket.isRegistered = socket.poller, socket, true
	if isFirst {
		go l.run(l.poller)
	}
	return nil
}

// removeSocket reports whether the loop's goroutine must end because no socket remains.
func (l *Loop) removeSocket(socket *epollSocket) (wasLast bool) {
	defer close(socket.removed)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = l.poller.changeInterest(unix.EPOLL_CTL_DEL, socket.descriptor, 0) // Cannot fail for a registered descriptor.
	delete(l.sockets, int32(socket.descriptor))
	if socket.isRegistered = false; len(l.sockets) == 0 {
		l.poller.close()
		l.poller, l.acceptsTasks, l.tasks = nil, false, nil
	}
	return l.poller == nil
}

func (l *Loop) run(source *poller) {
	policy := pollPolicy{getInterval: l.getPollInterval, windowStart: time.Now()}
	deferred := deferredSockets{window: l.window}
	var ready []*epollSocket
	var tasks []func()
	var startTime time.Time
	var isEmpty bool
	readSockets := func() {
		for _, socket := range ready {
			if isFinished := socket.handleEvent(time.Since(startTime) > maxRoundDuration, &deferred); isFinished && l.removeSocket(socket) {
				isEmpty = true
			}
		}
		clear(ready)
		ready = ready[:0]
	}
	for {
		events := source.waitForEvents(deferred.endTime)
		startTime = time.Now()
		l.mutex.Lock()
		l.acceptsTasks = true
		for _, event := range events {
			if int(event.Fd) != source.timerDescriptor {
				ready = append(ready, l.sockets[event.Fd])
			}
		}
		l.mutex.Unlock()
		eventCount := len(ready)
		readSockets()
		if ready = deferred.advanceWindow(ready, startTime); len(ready) > 0 {
			l.window.Gather(readSockets)
		}
		if isEmpty {
			return
		}
		source.setInterval(policy.recordEvents(eventCount, startTime))

		l.mutex.Lock()
		tasks, l.tasks, l.acceptsTasks = l.tasks, tasks[:0], source.interval > 0
		l.mutex.Unlock()
		for _, task := range tasks {
			task()
		}
		clear(tasks)
	}
}
