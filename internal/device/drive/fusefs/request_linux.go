package fusefs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	signalPollInterval = 100 * time.Millisecond
	// terminationSignals is a mask of /proc/PID/status. The kernel adds SIGKILL for every signal that ends a process.
	terminationSignals = 1<<(syscall.SIGKILL-1) | 1<<(syscall.SIGINT-1) | 1<<(syscall.SIGTERM-1)
)

// indexerPrefixes match the names of programs that read every file, cut to the 15 bytes that the kernel keeps.
var indexerPrefixes = []string{"tracker-miner", "tracker-extract", "localsearch-", "baloo_file", "updatedb", "recollindex", "clamd", "clamonacc"}

// requestContext is the context of a request. Few programs expect EINTR from a file, so
// an interrupt cancels it only if the caller is being terminated. It costs nothing until it is waited on.
type requestContext struct {
	context.Context // Of the filesystem.
	interrupt       <-chan struct{}
	threadID        uint32
	// releases are the results of Store.Acquire.
	releases []func()

	once       sync.Once
	cancelable context.Context
	cancel     context.CancelFunc
}

// startRequest returns a context that the caller ends with finishRequest.
func (f *Filesystem) startRequest(interrupt <-chan struct{}, header *fuse.InHeader) *requestContext {
	return &requestContext{Context: f.ctx, interrupt: interrupt, threadID: header.Pid}
}

func (r *requestContext) getCancelable() context.Context {
	r.once.Do(func() {
		r.cancelable, r.cancel = context.WithCancel(r.Context)
		go r.cancelOnTermination()
	})
	return r.cancelable
}

func (r *requestContext) Done() <-chan struct{} { return r.getCancelable().Done() }
func (r *requestContext) Err() error            { return r.getCancelable().Err() }
func (r *requestContext) Value(key any) any     { return r.getCancelable().Value(key) }

func (r *requestContext) cancelOnTermination() {
	select {
	case <-r.cancelable.Done():
	case <-r.interrupt:
		for !r.isCallerTerminating() && wait.Sleep(r.cancelable, signalPollInterval) == nil {
		}
		r.cancel()
	}
}

// finishRequest returns the status for err, and logs an error that no errno describes.
func (f *Filesystem) finishRequest(request *requestContext, err error) fuse.Status {
	for _, release := range request.releases {
		release()
	}
	request.once.Do(func() { request.cancelable = endedContext })
	isCanceled := request.cancel != nil && request.cancelable.Err() != nil
	if request.cancel != nil {
		request.cancel()
	}
	if err != nil && isCanceled && f.ctx.Err() != nil {
		return fuse.Status(syscall.ENOTCONN) // A service outlasts its drive, and a program would retry after EINTR indefinitely.
	} else if err != nil && isCanceled {
		return fuse.EINTR
	}
	return f.convertError(err)
}

// endedContext serves those who use the context of a request after its end.
var endedContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// remoteError is the failure of an engine or of a request to the server. Programs get EIO for it, and never the errno of a socket.
type remoteError struct{ error }

func (f *Filesystem) convertError(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	errno, hasErrno := errors.AsType[syscall.Errno](err)
	if !hasErrno {
		f.errorLogLimit.Do(func() { f.logger.Warn("a request to the drive failed", "error", err) })
		return fuse.EIO
	}
	return fuse.Status(errno)
}

// readCallerStatus returns the fields of /proc/PID/status with fieldNames. They are empty for a caller in another PID namespace.
func (r *requestContext) readCallerStatus(fieldNames ...string) (values []string) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.threadID))
	for _, name := range fieldNames {
		_, remainder, _ := bytes.Cut(status, []byte("\n"+name+":\t"))
		value, _, _ := bytes.Cut(remainder, []byte("\n"))
		values = append(values, string(value))
	}
	return values
}

func (r *requestContext) isCallerTerminating() bool {
	return slices.ContainsFunc(r.readCallerStatus("SigPnd", "ShdPnd"), func(text string) bool {
		signals, _ := strconv.ParseUint(text, 16, 64) // An unknown caller has none.
		return signals&terminationSignals != 0
	})
}

// isFromIndexer reports whether the caller would download everything. Threads have names of their own, so that of the process decides.
func (r *requestContext) isFromIndexer() bool {
	name, _ := os.ReadFile("/proc/" + r.readCallerStatus("Tgid")[0] + "/comm") // An unknown caller is allowed.
	return slices.ContainsFunc(indexerPrefixes, func(prefix string) bool { return strings.HasPrefix(string(name), prefix) })
}
