package rpc

import (
	"context"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const pausedDialVariable = "TESSERA_TEST_PAUSED_DIAL"

// dialWithPause stops this process with SIGSTOP after the dial has started, and requires the dial to succeed.
func dialWithPause(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	options := PoolOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		require.NoError(t, unix.Tgkill(unix.Getpid(), unix.Gettid(), unix.SIGSTOP))
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}}
	_, err = newClientConnection(t.Context(), listener.Addr().String(), options).dial(options, nil)
	require.NoError(t, err)
}

func TestPauseOfTheProcessDoesNotCountTowardTheDialTimeout(t *testing.T) {
	if os.Getenv(pausedDialVariable) != "" {
		dialWithPause(t)
		return
	}
	t.Parallel()
	var output strings.Builder
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stdout = append(os.Environ(), pausedDialVariable+"=1"), &output
	require.NoError(t, child.Start())
	var err error = unix.EINTR
	for err == unix.EINTR { //nolint:errorlint // Waitid returns the errno itself.
		err = unix.Waitid(unix.P_PID, child.Process.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
	}
	require.NoError(t, err)
	time.Sleep(dialTimeout)
	require.NoError(t, child.Process.Signal(unix.SIGCONT))
	require.NoError(t, child.Wait(), &output)
}
