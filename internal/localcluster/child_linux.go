package localcluster

import (
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// serverTimerSlack equals TimerSlackNSec in the systemd unit. Without it, the Go runtime's monitor
// thread wakes about fifty times after each disk write. See journal/block-path-cpu.md.
const serverTimerSlack = time.Millisecond

// startServerProcess starts command with serverTimerSlack, which it inherits from the calling thread.
func startServerProcess(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setTimerSlack(serverTimerSlack)
	defer setTimerSlack(0) // 0 restores the thread's default.
	return command.Start()
}

func setTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // A failure only costs CPU time.
}

func newChildAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
