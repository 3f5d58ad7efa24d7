package syncer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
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
	client              *client.Client
	listStreams         func() []*stream
	logger              *slog.Logger
	adoptsAnyFirstLogin bool
	loadLogin           func() (Login, error)

	mutex sync.Mutex
	// fingerprint is that of the last login that was adopted or refused. token is that of the client.
	fingerprint [32]byte
	token       string

	replacementCount atomic.Int64
	// refusal is the reason why the saved login is not used, or nil.
	refusal atomic.Pointer[error]
}

func (f *loginFollower) run(ctx context.Context) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		delay = loginPollInterval
		if err := f.checkLogin(ctx); err != nil && ctx.Err() == nil {
			f.logger.Warn("cannot check the new login", "error", err)
			delay = loginRetryDelay
		}
	}
}

func (f *loginFollower) checkLogin(ctx context.Context) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	cursors, isDisconnected := f.listCursors()
	isUnused := f.adoptsAnyFirstLogin && !slices.ContainsFunc(f.listStreams(), func(current *stream) bool { return current.hasHadSubscriber.Load() })
	if !isDisconnected && !isUnused {
		f.refusal.Store(nil)
		return nil
	}
	saved, err := f.loadLogin()
	switch isNew := err == nil && saved.Fingerprint != f.fingerprint; {
	case isNew && isUnused && saved.Config.Token != f.token:
		return f.replaceLogin(saved)
	case isNew && len(cursors) > 0:
		return f.adoptLogin(ctx, saved, cursors)
	}
	return nil
}

// UpdateLogin moves the manager to the saved login, even while it is connected, and returns the token that it then uses.
// It keeps its login if that of a directory belongs to another user or cluster.
func (m *Manager) UpdateLogin(ctx context.Context) (token string, err error) {
	f := m.logins
	f.mutex.Lock()
	defer f.mutex.Unlock()
	saved, err := f.loadLogin()
	if err != nil || saved.Config.Token == f.token {
		return f.token, err
	}
	if cursors, _ := f.listCursors(); len(cursors) > 0 {
		err = f.adoptLogin(ctx, saved, cursors)
	} else if len(m.ListHandles()) == 0 {
		err = f.replaceLogin(saved)
	}
	return f.token, err
}

// listCursors returns the cursors of all streams, and whether the last connection attempt of any has failed.
func (f *loginFollower) listCursors() (cursors []api.Cursor, isDisconnected bool) {
	for _, current := range f.listStreams() {
		streamCursors, hasFailed := current.listCursors()
		cursors, isDisconnected = append(cursors, streamCursors...), isDisconnected || hasFailed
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
	if err != nil {
		return err
	} else if mismatch == "" {
		return f.replaceLogin(saved)
	}
	f.fingerprint = saved.Fingerprint
	if _, isDisconnected := f.listCursors(); isDisconnected {
		f.refusal.Store(new(fmt.Errorf("the new login is not used, because %s", mismatch)))
		f.logger.Warn("sync is offline", "reason", *f.refusal.Load())
	}
	return nil
}

func (f *loginFollower) replaceLogin(saved Login) error {
	if err := f.client.ReplaceLogin(saved.Config); err != nil {
		return err
	}
	f.fingerprint, f.token = saved.Fingerprint, saved.Config.Token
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
