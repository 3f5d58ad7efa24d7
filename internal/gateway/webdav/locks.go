package webdav

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// maxLeaseDuration bounds the time for which a client that has crashed keeps a file locked.
const maxLeaseDuration = time.Hour

// lockInfo is the body of a LOCK. An empty one refreshes a lease.
type lockInfo struct {
	XMLName   xml.Name  `xml:"DAV: lockinfo"`
	Exclusive *struct{} `xml:"DAV: lockscope>exclusive"`
	Shared    *struct{} `xml:"DAV: lockscope>shared"`
	Write     *struct{} `xml:"DAV: locktype>write"`
	Owner     element   `xml:"DAV: owner"`
}

// getLeaseDuration returns the first choice of the Timeout header, up to maxLeaseDuration.
func (r *Request) getLeaseDuration() time.Duration {
	choice, _, _ := strings.Cut(r.HTTP.Header.Get("Timeout"), ",")
	seconds, err := strconv.ParseUint(strings.TrimPrefix(strings.TrimSpace(choice), "Second-"), 10, 32)
	if err != nil || seconds == 0 {
		return maxLeaseDuration
	}
	return min(time.Duration(seconds)*time.Second, maxLeaseDuration)
}

func (r *Request) lockResource(ctx context.Context) error {
	var info lockInfo
	isPresent, err := r.readXML(&info)
	if err != nil {
		return err
	}
	if !isPresent {
		return r.refreshLease(ctx)
	}
	depth, err := r.getDepth("0", "infinity")
	if err != nil {
		return err
	}
	if info.Write == nil || (info.Exclusive == nil) == (info.Shared == nil) {
		return api.NewProblem(api.CodeInvalidRequest, "lockinfo must have the locktype write, and the lockscope exclusive or shared")
	}
	var target *resource
	status := http.StatusOK
	err = retryStale(func() (err error) {
		if target, err = r.describeCreatable(ctx, r.path, true); err != nil {
			return err
		}
		if err := r.checkConditions(ctx, target); err != nil || target.File != nil {
			return err
		}
		status = http.StatusCreated
		return r.createEmptyFile(ctx, target)
	})
	if err != nil {
		return err
	}
	lease := &shard.Lease{
		Token: "opaquelocktoken:" + uuid.NewString(), User: r.Caller.User, Owner: info.Owner.inner, Path: r.path,
		IsShared: info.Shared != nil, IsRecursive: depth == "infinity",
	}
	duration := r.getLeaseDuration()
	if err := r.updateState(ctx, target.File.FileID, &shard.WebDAVCommand{AcquiredLease: lease, LeaseNanos: int64(duration)}); err != nil {
		return err
	}
	r.Writer.Header().Set("Lock-Token", "<"+lease.Token+">")
	return r.writeLease(ctx, status, lease, duration)
}

// createEmptyFile occupies target, as RFC 4918 requires for the lock of an unmapped URL.
func (r *Request) createEmptyFile(ctx context.Context, target *resource) error {
	if err := cmp.Or(r.checkLeases(target, true), r.checkDocument(ctx, target)); err != nil {
		return err
	}
	result, err := r.commitOperations(ctx, destination{resource: target}.addressOperation(api.Operation{Op: api.OpPut}))
	if err == nil {
		target.File = &api.FileInfo{FileState: api.FileState{FileID: result.Files[0].FileID}}
	}
	return err
}

// findLease returns the lease of the request's URL that isSelected accepts, or nil.
func (r *Request) findLease(ctx context.Context, isSelected func(*shard.Lease) bool) (*shard.Lease, error) {
	target, err := r.describePath(ctx, r.path, false)
	if err != nil {
		return nil, err
	}
	leases := target.listCoveringLeases()
	if index := slices.IndexFunc(leases, func(lease *shard.Lease) bool { return lease.Token != "" && isSelected(lease) }); index >= 0 {
		return leases[index], nil
	}
	return nil, nil
}

func (r *Request) refreshLease(ctx context.Context) error {
	lease, err := r.findLease(ctx, r.isHeld)
	if err != nil || lease == nil {
		return cmp.Or[error](err, api.NewProblem(api.CodeConflict, "the If header names no lock of %q that user %q holds", r.path, r.Caller.User))
	}
	duration := r.getLeaseDuration()
	if err := r.updateState(ctx, api.FileID(lease.FileId), &shard.WebDAVCommand{RefreshedToken: lease.Token, LeaseNanos: int64(duration)}); err != nil {
		return err
	}
	return r.writeLease(ctx, http.StatusOK, lease, duration)
}

func (r *Request) unlockResource(ctx context.Context) error {
	token := strings.Trim(r.HTTP.Header.Get("Lock-Token"), "<>")
	if token == "" {
		return api.NewProblem(api.CodeInvalidRequest, "the request has no Lock-Token header")
	}
	lease, err := r.findLease(ctx, func(lease *shard.Lease) bool { return lease.Token == token })
	if err != nil || lease == nil {
		return cmp.Or[error](err, api.NewProblem(api.CodeInvalidState, "%q has no lock with the token %.100q", r.path, token))
	}
	if lease.User != r.Caller.User {
		return api.NewProblem(api.CodeForbidden, "the lock of %q belongs to user %q", r.path, lease.User)
	}
	if err := r.updateState(ctx, api.FileID(lease.FileId), &shard.WebDAVCommand{ReleasedToken: token}); err != nil {
		return err
	}
	return r.writeStatus(http.StatusNoContent)
}

func (r *Request) writeLease(ctx context.Context, status int, lease *shard.Lease, duration time.Duration) error {
	lease.ExpiryUnixNano = r.Time.Add(duration).UnixNano()
	return r.streamXML(ctx, status, "prop", func(add func(string) error) error {
		return add(formatElement("lockdiscovery", r.formatLeases([]*shard.Lease{lease})))
	})
}

func formatLockKind(isShared bool) string {
	scope := "<D:exclusive/>"
	if isShared {
		scope = "<D:shared/>"
	}
	return formatElement("lockscope", scope) + formatElement("locktype", "<D:write/>")
}

// formatLeases returns the content of the property lockdiscovery.
func (r *Request) formatLeases(leases []*shard.Lease) (text string) {
	for _, lease := range leases {
		depth, validity := "0", formatElement("timeout", "Infinite")
		if lease.IsRecursive {
			depth = "infinity"
		}
		if lease.Token != "" {
			remainingSeconds := int64(time.Unix(0, lease.ExpiryUnixNano).Sub(r.Time).Seconds())
			validity = formatElement("timeout", fmt.Sprintf("Second-%d", remainingSeconds)) + formatElement("locktoken", formatElement("href", escapeText(lease.Token)))
		}
		text += formatElement("activelock", formatLockKind(lease.IsShared)+formatElement("depth", depth)+formatElement("owner", cmp.Or(lease.Owner, escapeText(lease.User)))+
			validity+formatElement("lockroot", formatElement("href", escapeText(formatHref(r.namespace, lease.Path, false)))))
	}
	return text
}
