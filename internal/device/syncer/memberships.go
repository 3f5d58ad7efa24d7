package syncer

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/wait"
)

const (
	membershipFormatVersion = 1
	membershipPollInterval  = 15 * time.Second
	membershipTimeout       = 30 * time.Second
)

type membershipCache struct {
	FormatVersion int             `json:"format_version"`
	Namespaces    []api.Namespace `json:"namespaces"`
}

// MembershipFollower reports the namespaces of a user. It keeps the last list in a file, for a start without the server.
type MembershipFollower struct {
	client    *client.Client
	cachePath string
	onChange  func(namespaces []api.Namespace)
	refreshes singleflight.Group
	// namespaces, isKnown and isStored belong to the running refresh.
	namespaces        []api.Namespace
	isKnown, isStored bool

	mutex sync.Mutex
	err   error
}

// NewMembershipFollower calls onChange before it returns if cachePath has a list. Later calls follow each change, one at
// a time. The namespaces are in ID order, and their Seq is 0. A namespace is absent only if the server has said so.
func NewMembershipFollower(sdk *client.Client, cachePath string, onChange func(namespaces []api.Namespace)) *MembershipFollower {
	f := &MembershipFollower{client: sdk, cachePath: cachePath, onChange: onChange}
	var cache membershipCache
	if atomicfile.ReadVersionedJSON(cachePath, membershipFormatVersion, &cache) == nil { // The next list replaces a damaged file.
		f.namespaces, f.isKnown, f.isStored = cache.Namespaces, true, true
		onChange(slices.Clone(f.namespaces))
	}
	return f
}

// Run refreshes the list at once and then periodically, until ctx ends.
func (f *MembershipFollower) Run(ctx context.Context) {
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		if delay = membershipPollInterval; f.Refresh(ctx) != nil {
			delay = streamRetryInterval
		}
	}
}

// Refresh asks the server, and returns after onChange has received any change. Concurrent calls share the request and the context of the first.
func (f *MembershipFollower) Refresh(ctx context.Context) error {
	_, err, _ := f.refreshes.Do("", func() (any, error) {
		err := f.updateList(ctx)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.err = err
		return nil, err
	})
	return err
}

// GetError returns the result of the last refresh.
func (f *MembershipFollower) GetError() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.err
}

func (f *MembershipFollower) updateList(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	list, err := f.client.ListAvailableNamespaces(ctx)
	if err != nil {
		return err
	}
	namespaces := mergeMemberships(f.namespaces, list)
	if !f.isKnown || !slices.Equal(namespaces, f.namespaces) {
		f.namespaces, f.isKnown, f.isStored = namespaces, true, false
		f.onChange(slices.Clone(namespaces))
	}
	if !f.isStored { // A full disk only makes an offline start show an earlier list.
		f.isStored = atomicfile.CreateDirectory(filepath.Dir(f.cachePath), 0o700) == nil &&
			atomicfile.WriteJSON(f.cachePath, membershipCache{membershipFormatVersion, namespaces}) == nil
	}
	return nil
}

// mergeMemberships keeps the previous namespaces that a list from shards without quorum may lack.
func mergeMemberships(previous []api.Namespace, list api.NamespaceList) (namespaces []api.Namespace) {
	for _, namespace := range list.Namespaces {
		namespace.Seq, namespace.IsUnavailable = 0, false
		namespace.JoinedAt, namespace.FirstCommitAt = namespace.JoinedAt.UTC(), namespace.FirstCommitAt.UTC()
		namespaces = append(namespaces, namespace)
	}
	if list.IsStale || list.IsIncomplete {
		namespaces = append(namespaces, previous...)
	}
	slices.SortStableFunc(namespaces, func(left, right api.Namespace) int { return cmp.Compare(left.ID, right.ID) })
	return slices.CompactFunc(namespaces, func(left, right api.Namespace) bool { return left.ID == right.ID })
}
