package files

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

const (
	// editorCacheLength holds the subscriptions of 15,000 devices with 30 namespaces each.
	editorCacheLength = 1 << 19
	// namespaceVersionCount is the number of counters that all namespaces share by their IDs.
	namespaceVersionCount = 1 << 12
	// maxFeedAge is how long a shard's entries are valid after a confirmation of its feed. It is below the revocation bound of 5 s.
	maxFeedAge = 3 * time.Second
)

// editorCache holds the users that a shard has confirmed as editors, so that most saves need no metadata read
// before their blocks are stored. An entry is valid while the shard's feed is current and has reported no
// loss of a role in the namespace since the read started. The shard still checks the role of each commit.
type editorCache struct {
	entries           *lru.Cache[editorKey, editorVersion]
	namespaceVersions [namespaceVersionCount]atomic.Uint64
	// feeds holds a feedState by shard index.
	feeds sync.Map
}

type editorKey struct {
	namespace api.NamespaceID
	user      string
}

// editorVersion changes whenever a user may have lost a role in a namespace, and when a split moves it to another feed.
type editorVersion struct {
	shardIndex      int
	feed, namespace uint64
}

type feedState struct {
	// version counts the resets of the feed and the gaps between its confirmations.
	version          uint64
	confirmationTime time.Time
}

func newEditorCache() *editorCache {
	cache, _ := lru.New[editorKey, editorVersion](editorCacheLength) // It fails only for a length below 1.
	return &editorCache{entries: cache}
}

func (e *editorCache) getFeedState(shardIndex int) feedState {
	stored, _ := e.feeds.Load(shardIndex)
	state, _ := stored.(feedState)
	return state
}

// getVersion returns the version of namespace, and whether entries of that version are valid at now.
func (e *editorCache) getVersion(shardIndex int, namespace api.NamespaceID, now time.Time) (version editorVersion, isCurrent bool) {
	feed := e.getFeedState(shardIndex)
	return editorVersion{shardIndex, feed.version, e.namespaceVersions[namespace%namespaceVersionCount].Load()}, now.Sub(feed.confirmationTime) < maxFeedAge
}

func (e *editorCache) hasEditor(shardIndex int, key editorKey, now time.Time) bool {
	version, isCurrent := e.getVersion(shardIndex, key.namespace, now)
	cachedVersion, isCached := e.entries.Get(key)
	return isCurrent && isCached && cachedVersion == version
}

func (e *editorCache) invalidateNamespace(namespace api.NamespaceID) {
	e.namespaceVersions[namespace%namespaceVersionCount].Add(1)
}

func (e *editorCache) applyFeedBatch(shardIndex int, batch *shard.FeedBatch, now time.Time) {
	for _, removal := range batch.Removals {
		e.invalidateNamespace(removal.Namespace)
	}
	if !batch.IsReset && !batch.IsConfirmed {
		return
	}
	state := e.getFeedState(shardIndex)
	// After a pause of this process, a confirmation may have waited in a socket ahead of a removal.
	if batch.IsReset || now.Sub(state.confirmationTime) >= maxFeedAge {
		state.version++
	}
	if batch.IsConfirmed {
		state.confirmationTime = now
	}
	e.feeds.Store(shardIndex, state)
}

// recordRole takes the role that a read has returned, and the version from before that read.
func (e *editorCache) recordRole(scope shard.Scope, role api.Role, version editorVersion) {
	if role == api.RoleEditor || role == api.RoleOwner {
		e.entries.Add(editorKey{scope.Namespace, scope.User}, version)
	}
}

// recordOutcome removes the caller if err refuses its role.
func (e *editorCache) recordOutcome(scope shard.Scope, err error) {
	if code := api.GetCode(err); code == api.CodeForbidden || code == api.CodeNamespaceNotFound {
		e.entries.Remove(editorKey{scope.Namespace, scope.User})
	}
}

// ApplyFeedBatch invalidates the cached roles that batch may have changed. Calls for one shard must be sequential.
func (s *Service) ApplyFeedBatch(shardIndex int, batch *shard.FeedBatch) {
	s.editors.applyFeedBatch(shardIndex, batch, time.Now())
}

// ReadHead returns the head of a namespace and caches the caller's role, so that a watching device's first save needs no read.
func (s *Service) ReadHead(ctx context.Context, scope shard.Scope) (shard.Head, error) {
	version, _ := s.editors.getVersion(s.shards.GetShard(scope.Namespace), scope.Namespace, time.Now())
	head, err := s.shards.GetHead(ctx, scope)
	if err == nil {
		s.editors.recordRole(scope, head.Role, version)
	}
	return head, err
}

// ReadHeads is shard.Client.GetHeads that caches the roles as ReadHead does.
func (s *Service) ReadHeads(ctx context.Context, shardIndex int, scopes []shard.Scope) ([]shard.Head, error) {
	now, versions := time.Now(), make([]editorVersion, len(scopes))
	for index, scope := range scopes {
		versions[index], _ = s.editors.getVersion(shardIndex, scope.Namespace, now)
	}
	heads, err := s.shards.GetHeads(ctx, shardIndex, scopes)
	for index, head := range heads {
		s.editors.recordRole(scopes[index], head.Role, versions[index])
	}
	return heads, err
}

// RequireEditor checks the role for a request that does not otherwise reach the shard.
func (s *Service) RequireEditor(ctx context.Context, scope shard.Scope) error {
	_, err := s.readEditorHead(ctx, scope)
	return err
}

// RequireWritable is RequireEditor that also refuses an archived namespace, so that a device uploads nothing to it.
func (s *Service) RequireWritable(ctx context.Context, scope shard.Scope) error {
	head, err := s.readEditorHead(ctx, scope)
	if err == nil && head.IsArchived {
		return api.NewArchivedProblem(scope.Namespace)
	}
	return err
}

func (s *Service) readEditorHead(ctx context.Context, scope shard.Scope) (shard.Head, error) {
	head, err := s.ReadHead(ctx, scope)
	if err == nil && head.Role == api.RoleViewer {
		err = api.NewProblem(api.CodeForbidden, "user %q is a viewer of namespace %s and cannot write to it", scope.User, scope.Namespace)
	}
	return head, err
}

// ForgetEditor makes the next upload of user check the role again, without waiting for the feed.
func (s *Service) ForgetEditor(namespace api.NamespaceID, user string) {
	s.editors.entries.Remove(editorKey{namespace, user})
}

// ForgetEditors is ForgetEditor for every user of namespace.
func (s *Service) ForgetEditors(namespace api.NamespaceID) { s.editors.invalidateNamespace(namespace) }

// ForgetAllEditors follows a removal from a group, which no feed reports.
func (s *Service) ForgetAllEditors() {
	for namespace := range api.NamespaceID(namespaceVersionCount) {
		s.editors.invalidateNamespace(namespace)
	}
}

// requireRecentEditor is RequireEditor that accepts a cached confirmation.
func (s *Service) requireRecentEditor(ctx context.Context, scope shard.Scope) error {
	if s.editors.hasEditor(s.shards.GetShard(scope.Namespace), editorKey{scope.Namespace, scope.User}, time.Now()) {
		return nil
	}
	return s.RequireEditor(ctx, scope)
}
