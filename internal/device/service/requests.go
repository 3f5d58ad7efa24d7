package service

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/gofrs/flock"

	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// The requests to the service, beside ipc.GetStatus. Each is answered with an Overview.
const (
	// Reload applies the configuration file. The reply follows the stop of the removed entries.
	Reload ipc.Request = "reload"
	// UpdateLogin calls syncer.Manager.UpdateLogin.
	UpdateLogin ipc.Request = "update_login"
	// stopRequest ends the process without an error.
	stopRequest ipc.Request = "stop"
)

// Overview is the state of the service.
type Overview struct {
	IsRunning bool `json:"running"`
	// Error is the reason why the service cannot use its configuration file or a login.
	Error string `json:"error,omitempty"`
	// TokenDigest follows UpdateLogin. It is the result of DigestToken for the login in use, or empty without one.
	TokenDigest string `json:"token_digest,omitempty"`
	// Reports has the latest periodic report of each directory, and one for the drive that only says whether it has failed.
	Reports []status.Report `json:"reports,omitempty"`
}

// DigestToken lets two processes compare their logins.
func DigestToken(token string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(token))) }

// Send returns an Overview without IsRunning if no service runs. It waits for one that is starting or stopping.
func (h Home) Send(ctx context.Context, request ipc.Request) (Overview, error) {
	for {
		overview, err := ipc.Call[Overview](string(h), request)
		if err == nil || !h.isLocked() {
			return overview, nil
		}
		if !errors.Is(err, ipc.ErrNotRunning) || wait.Sleep(ctx, lockRetryInterval) != nil {
			return overview, fmt.Errorf("the background service does not answer: %w", err)
		}
	}
}

func (h Home) isLocked() bool {
	lock := flock.New(h.getPath(processLockName))
	defer lock.Close()
	isAcquired, err := lock.TryRLock()
	return err == nil && !isAcquired
}

// Stop ends the service, if it runs, and waits for that.
func (h Home) Stop(ctx context.Context) error {
	_, err := h.Send(ctx, stopRequest)
	for err == nil && h.isLocked() {
		err = wait.Sleep(ctx, lockRetryInterval)
	}
	return err
}
