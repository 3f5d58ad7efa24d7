// Command sync-modes measures the machine's CPU time for one small durable append in each of several modes, with many
// processes that each append at a low rate. Usage: sync-modes DIRECTORY PROCESS_COUNT MODE...
package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	appendsPerSecond = 70
	measuredDuration = 2 * time.Second
	zeroedSize       = 3 << 20
)

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil && err != unix.Errno(0) {
		panic(err)
	}
}

// readMachineCounters returns the busy time, the context switches and the disks' write requests.
func readMachineCounters() (counters [3]float64) {
	for line := range strings.Lines(string(requireValue(os.ReadFile("/proc/stat")))) {
		if fields := strings.Fields(line); fields[0] == "cpu" {
			for _, index := range []int{1, 2, 3, 6, 7} {
				counters[0] += requireValue(strconv.ParseFloat(fields[index], 64)) * 1e4
			}
		} else if fields[0] == "ctxt" {
			counters[1] = requireValue(strconv.ParseFloat(fields[1], 64))
		}
	}
	for _, path := range requireValue(filepath.Glob("/sys/block/vd*/stat")) {
		counters[2] += requireValue(strconv.ParseFloat(strings.Fields(string(requireValue(os.ReadFile(path))))[4], 64))
	}
	return counters
}

func main() {
	if os.Args[1] == "child" {
		runChild(os.Args[2], os.Args[3])
	}
	processCount := requireValue(strconv.Atoi(os.Args[2]))
	runtime.LockOSThread()
	for _, mode := range os.Args[3:] {
		slack := time.Millisecond
		if strings.Contains(mode, "slack") {
			slack *= 4
		}
		requireSuccess(unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0))
		directory := requireValue(os.MkdirTemp(os.Args[1], "sync-modes"))
		var children []*exec.Cmd
		for index := range processCount {
			child := exec.Command(os.Args[0], "child", mode, filepath.Join(directory, strconv.Itoa(index)))
			child.Env, child.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
			if strings.Contains(mode, "threads") {
				child.Env = append(child.Env, "GOMAXPROCS=4")
			}
			requireSuccess(child.Start())
			children = append(children, child)
		}
		time.Sleep(700 * time.Millisecond)
		first := readMachineCounters()
		time.Sleep(measuredDuration)
		last, appendCount := readMachineCounters(), float64(processCount)*appendsPerSecond*measuredDuration.Seconds()
		var processTime time.Duration
		for _, child := range children {
			requireSuccess(child.Process.Kill())
			_ = child.Wait()
			processTime += child.ProcessState.UserTime() + child.ProcessState.SystemTime()
		}
		fmt.Printf("%-18s machine %4.0f us, processes with set-up %4.0f us, %4.1f switches, %3.1f disk writes\n", mode, (last[0]-first[0])/appendCount,
			float64(processTime.Microseconds())/appendCount/1.35, (last[1]-first[1])/appendCount, (last[2]-first[2])/appendCount)
		requireSuccess(os.RemoveAll(directory))
	}
}

func runChild(mode, path string) {
	hasOption := func(option string) bool { return strings.Contains(mode, option) }
	descriptor := requireValue(unix.Open(path, unix.O_CREAT|unix.O_RDWR, 0o600))
	memory := requireValue(unix.Mmap(-1, 0, zeroedSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	requireSuccess(unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, 0, zeroedSize))
	if hasOption("direct") {
		requireValue(unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, unix.O_DIRECT))
	}
	if hasOption("zeroed") {
		requireValue(unix.Pwrite(descriptor, memory, 0))
		requireSuccess(unix.Fsync(descriptor))
		requireSuccess(unix.Fadvise(descriptor, 0, 0, unix.FADV_DONTNEED))
	}
	var queue *ring
	if hasOption("uring") {
		queue = newRing()
	}
	timerDescriptor := requireValue(unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK))
	timer := requireValue(os.NewFile(uintptr(timerDescriptor), "timer").SyscallConn())
	for offset, dueTime := int64(0), time.Now(); ; {
		dueTime = dueTime.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / appendsPerSecond))
		timeout := unix.ItimerSpec{Value: unix.NsecToTimespec(max(int64(time.Until(dueTime)), 1))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(timerDescriptor), 0, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		requireSuccess(timer.Read(func(uintptr) bool { return !time.Now().Before(dueTime) }))
		size := 100 + rand.Int64N(10000)
		data, start := memory[:size], offset
		if hasOption("direct") || hasOption("zeroed") {
			start &^= 4095
			data = memory[:(offset+size-start+4095)&^4095]
		}
		offset += size
		switch {
		case hasOption("nothing"):
		case queue != nil:
			queue.writeAndSync(descriptor, data, start)
		case hasOption("raw"):
			_, _, _ = unix.RawSyscall6(unix.SYS_PWRITE64, uintptr(descriptor), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(start), 0, 0)
			_, _, _ = unix.RawSyscall(unix.SYS_FDATASYNC, uintptr(descriptor), 0, 0)
		default:
			requireValue(unix.Pwrite(descriptor, data, start))
			requireSuccess(unix.Fdatasync(descriptor))
		}
	}
}

// ring is an io_uring with one write in flight.
type ring struct {
	descriptor      uintptr
	parameters      [30]uint32
	memory, entries []byte
	waitUntil       func(func(uintptr) bool) error
}

type submission struct {
	opcode, flags    uint8
	_                uint16
	descriptor       int32
	offset, address  uint64
	length, rawFlags uint32
	_                [4]uint64
}

func newRing() *ring {
	const entriesOffset, noArrayFlag = 0x10000000, 1 << 16
	r := &ring{}
	r.parameters[2] = noArrayFlag
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 2, uintptr(unsafe.Pointer(&r.parameters)), 0)
	requireSuccess(errno)
	r.memory = requireValue(unix.Mmap(int(descriptor), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	r.entries = requireValue(unix.Mmap(int(descriptor), entriesOffset, 128, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	requireSuccess(unix.SetNonblock(int(descriptor), true))
	r.descriptor, r.waitUntil = descriptor, requireValue(os.NewFile(descriptor, "ring").SyscallConn()).Read
	return r
}

func (r *ring) getField(parameterIndex int) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.memory[r.parameters[parameterIndex]]))
}

func (r *ring) writeAndSync(descriptor int, data []byte, offset int64) {
	const (
		opcodeWrite, opcodeSync                        = 23, 3
		linkFlag, asyncFlag, skipSuccessFlag           = 4, 16, 64
		submissionTail, completionHead, completionTail = 11, 20, 21
	)
	entries := (*[2]submission)(unsafe.Pointer(&r.entries[0]))
	entries[0] = submission{opcode: opcodeWrite, flags: linkFlag | asyncFlag | skipSuccessFlag, descriptor: int32(descriptor),
		offset: uint64(offset), address: uint64(uintptr(unsafe.Pointer(&data[0]))), length: uint32(len(data))}
	entries[1] = submission{opcode: opcodeSync, descriptor: int32(descriptor), rawFlags: 1}
	r.getField(submissionTail).Add(2)
	_, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.descriptor, 2, 0, 0, 0, 0)
	requireSuccess(errno)
	requireSuccess(r.waitUntil(func(uintptr) bool { return r.getField(completionHead).Load() != r.getField(completionTail).Load() }))
	r.getField(completionHead).Store(r.getField(completionTail).Load())
}
