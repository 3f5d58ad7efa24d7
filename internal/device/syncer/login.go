package syncer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	loginPollInterval = time.Second
	// loginRetryDelay follows a check of a new login that got no answer.
	loginRetryDelay = 10 * time.Second
)

// errLoginReplaced ends a session, whose engine has cached the identity of the previous device.
var errLoginReplaced = errors.New("switching to the new login")

// Login is a saved login. Fingerprint differs between any two that differ.
type Login struct {
	Config      client.Config
	Fingerprint [32]byte
}

// loginFollower moves a disconnected process to a new login of the same user and cluster; see journal/login-reload.md.
type loginFollower struct {
	client      *client.Client
	listStreams func() []*stream
	logger      *slog.Logger
	loadLogin   func() (Login, error)
	// fingerprint is that of the last login that was adopted or refused.
	fingerprint [32]byte

	replacementCount atomic.Int64
	// refusal is the reason why the saved login is not used, or nil.
	refusal atomic.Pointer[error]
}

func (f *loginFollower) run(ctx context.Context) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		delay = loginPollInterval
		cursors, isDisconnected := f.listCursors()
		if !isDisconnected {
			f.refusal.Store(nil)
		} else if saved, err := f.loadLogin(); err == nil && saved.Fingerprint != f.fingerprint && len(cursors) > 0 {
			if err := f.adoptLogin(ctx, saved, cursors); err != nil && ctx.Err() == nil {
				f.logger.Warn("cannot check the new login", "error", err)
				delay = loginRetryDelay
			}
		}
	}
}

// listCursors returns the cursors of the streams whose last connection attempt has failed, and whether there is such a stream.
func (f *loginFollower) listCursors() (cursors []api.Cursor, isDisconnected bool) {
	for _, current := range f.listStreams() {
		if streamCursors, hasFailed := current.listCursors(); hasFailed {
			cursors, isDisconnected = append(cursors, streamCursors...), true
		}
	}
	return cursors, isDisconnected
}

// adoptLogin uses saved or records why not. It fails if that is undecided.
func (f *loginFollower) adoptLogin(ctx context.Context, saved Login, cursors []api.Cursor) error {
	mismatch, err := f.findMismatch(ctx, saved.Config, cursors)
	if api.GetCode(err) == api.CodeUnauthenticated { // The status already says so.
		f.fingerprint = saved.Fingerprint
		f.refusal.Store(nil)
		return nil
	}
	if err == nil && mismatch == "" {
		err = f.client.ReplaceLogin(saved.Config)
	}
	if err != nil {
		return err
	}
	if f.fingerprint = saved.Fingerprint; mismatch != "" {
		f.refusal.Store(new(fmt.Errorf("the new login is not used, because %s", mismatch)))
		f.logger.Warn("sync is offline", "reason", *f.refusal.Load())
		return nil
	}
	f.refusal.Store(nil)
	f.replacementCount.Add(1)
	for _, current := range f.listStreams() {
		current.notifySubscribers()
	}
	return nil
}

// findMismatch returns the reason why config must not continue at cursors, or "". Namespace IDs
// do not identify a cluster, because that of a home namespace is derived from its user's name.
func (f *loginFollower) findMismatch(ctx context.Context, config client.Config, cursors []api.Cursor) (string, error) {
	config.OnGatewaysChanged = nil
	candidate, err := f.client.WithLogin(config)
	if err != nil {
		return "", err
	}
	defer candidate.Close()
	identity, err := candidate.GetIdentity(ctx)
	if err != nil {
		return "", err
	}
	for _, cursor := range cursors {
		namespace, err := candidate.GetNamespace(ctx, cursor.Namespace)
		if err == nil && namespace.HistoryID == cursor.HistoryID {
			return describeUserChange(f.client.GetKnownUser(), identity.User), nil
		} else if err != nil && api.GetCode(err) != api.CodeNamespaceNotFound {
			return "", err
		}
	}
	return "it belongs to another cluster or to a user who is not a member; log in as before, or restart sync if the cluster was restored from a backup", nil
}

// describeUserChange returns "" unless previousUser is known and is not user.
func describeUserChange(previousUser, user string) string {
	if previousUser == "" || user == previousUser {
		return ""
	}
	return fmt.Sprintf("it belongs to user %s instead of %s; restart sync to continue as that user", user, previousUser)
}
