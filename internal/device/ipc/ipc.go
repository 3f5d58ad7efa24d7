// Package ipc carries requests from the tessera command to the running sync
// client of a directory. It uses a Unix socket that only the same user can use.
// The socket is not in the directory, so status works while that is full or missing.
package ipc

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/internal/device/status"
)

const (
	requestTimeout  = 30 * time.Second
	maxRequestBytes = 1 << 20
)

// ErrNotRunning means that no client is listening for the directory.
var ErrNotRunning = errors.New("tessera sync is not running")

// Request is a command for the sync client. Each is answered with a status report.
type Request string

// The requests.
const (
	GetStatus        Request = "get_status"
	ConfirmDeletions Request = "confirm_deletions"
	RestoreDeletions Request = "restore_deletions"
	// FinishVerification lifts the limit on the reads that follow a crash or reboot, because a user waits for them.
	FinishVerification Request = "finish_verification"
)

// WithPath returns r with an argument.
func (r Request) WithPath(path string) Request { return r + " " + Request(path) }

// SplitPath is the inverse of WithPath.
func (r Request) SplitPath() (Request, string) {
	command, path, _ := strings.Cut(string(r), " ")
	return Request(command), path
}

// getSocketName includes the version of the protocol: one JSON request, then one JSON report.
func getSocketName(directory string) string {
	digest := sha256.Sum256([]byte(directory))
	return fmt.Sprintf("tessera-sync-v1-%x", digest[:12])
}

// Serve answers requests for directory, an absolute path without symlinks, one at a time until ctx ends.
func Serve[Reply any](ctx context.Context, directory string, handle func(Request) Reply) error {
	listener, err := listenOnSocket(directory)
	if err != nil {
		return err
	}
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		connection, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		var request Request
		if prepareConnection(connection) == nil && json.NewDecoder(io.LimitReader(connection, maxRequestBytes)).Decode(&request) == nil {
			_ = json.NewEncoder(connection).Encode(handle(request)) // The caller sees a truncated reply.
		}
		connection.Close()
	}
}

// IsListening reports whether a client runs for directory, even one that is suspended.
func IsListening(directory string) bool {
	connection, err := net.Dial("unix", getSocketAddress(directory))
	return err == nil && connection.Close() == nil
}

// Send sends request to the client of directory.
func Send(directory string, request Request) (status.Report, error) {
	return Call[status.Report](directory, request)
}

// Call is Send for a server whose replies have another type.
func Call[Reply any](directory string, request Request) (report Reply, err error) {
	connection, err := net.Dial("unix", getSocketAddress(directory))
	if err != nil {
		return report, fmt.Errorf("%w for %s", ErrNotRunning, directory)
	}
	defer connection.Close()
	if err := prepareConnection(connection); err != nil {
		return report, err
	}
	if err := json.NewEncoder(connection).Encode(request); err != nil {
		return report, err
	}
	err = json.NewDecoder(connection).Decode(&report)
	return report, err
}

func prepareConnection(connection net.Conn) error {
	return errors.Join(verifyPeer(connection), connection.SetDeadline(time.Now().Add(requestTimeout)))
}
