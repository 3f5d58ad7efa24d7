package webdav

import (
	"context"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/shard"
)

// maxConditionLists bounds the reads that one If header causes.
const maxConditionLists = 64

// condition has either a lock token or an entity tag.
type condition struct {
	isNegated   bool
	token, etag string
}

// conditionList is a conjunction. The lists of an If header form a disjunction.
type conditionList struct {
	// resourceURL is empty for the URL of the request.
	resourceURL string
	conditions  []condition
}

const conditionSyntax = `\s*((?i:Not)\s*)?(?:<([^<>]+)>|\[\s*((?:W/)?"[^"]*")\s*\])`

var (
	conditionPattern = regexp.MustCompile(conditionSyntax)
	listPattern      = regexp.MustCompile(`^(?:<([^<>]+)>\s*)?\(((?:` + conditionSyntax + `)+)\s*\)\s*`)
)

// parseIfHeader parses the If header of RFC 4918, section 10.4.
func parseIfHeader(header string) (lists []conditionList, err error) {
	var resourceURL string
	for remainder := strings.TrimSpace(header); remainder != ""; {
		match := listPattern.FindStringSubmatch(remainder)
		if match == nil || len(lists) == maxConditionLists {
			return nil, api.NewProblem(api.CodeInvalidRequest, "the If header is invalid at %.100q, expected at most %d lists in parentheses", remainder, maxConditionLists)
		}
		if remainder = remainder[len(match[0]):]; match[1] != "" {
			resourceURL = match[1]
		}
		list := conditionList{resourceURL: resourceURL}
		for _, parts := range conditionPattern.FindAllStringSubmatch(match[2], -1) {
			list.conditions = append(list.conditions, condition{isNegated: parts[1] != "", token: parts[2], etag: parts[3]})
		}
		lists = append(lists, list)
	}
	return lists, nil
}

// resolveURL returns the file path of rawURL, if that is in the request's namespace. It ignores the host, which a proxy may have replaced.
func (r *Request) resolveURL(ctx context.Context, rawURL string) (path string, isInNamespace bool, err error) {
	parsed, err := url.Parse(rawURL)
	if err != nil || rawURL == "" {
		return "", false, api.NewProblem(api.CodeInvalidRequest, "%.200q in the Destination or If header is not a URL", rawURL)
	}
	if strings.ContainsAny(rawURL, "#?") {
		return "", false, api.NewProblem(api.CodeInvalidRequest, `%.200q in the Destination or If header has a fragment or a query; write "#" as %%23 and "?" as %%3F`, rawURL)
	}
	namespace, path, _ := SplitPath(parsed.Path)
	if namespace == r.namespace || namespace == "" {
		return path, namespace != "", nil
	}
	id, err := r.Exchange.ResolveNamespace(ctx, namespace)
	if api.GetCode(err) == api.CodeNamespaceNotFound {
		return "", false, nil
	}
	return path, id == r.Caller.Scope.Namespace, err
}

// listHeaderTags returns the elements of If-Match or If-None-Match. The tags of this package have no comma.
func (r *Request) listHeaderTags(name string) []string {
	return strings.FieldsFunc(strings.Join(r.HTTP.Header.Values(name), ","), func(character rune) bool { return strings.ContainsRune(", \t", character) })
}

func (r *Request) isSubmitted(expected condition) bool {
	return slices.ContainsFunc(r.conditions, func(list conditionList) bool { return slices.Contains(list.conditions, expected) })
}

// checkUnmodifiedSince evaluates If-Unmodified-Since. A later save can have an earlier mtime, so
// the time of the commit counts too, unless the date is the Last-Modified of target.
func (r *Request) checkUnmodifiedSince(target *resource) error {
	date, err := http.ParseTime(r.HTTP.Header.Get("If-Unmodified-Since"))
	if err != nil || target.File == nil || len(r.HTTP.Header.Values("If-Match")) > 0 {
		return nil //nolint:nilerr // RFC 9110, section 13.1.4, ignores an invalid date.
	}
	if modifiedSeconds := target.File.GetModifiedTime().Unix(); modifiedSeconds != date.Unix() && max(modifiedSeconds, target.File.Time.Unix()) > date.Unix() {
		return api.NewProblem(api.CodeConflict, "%q has changed after the date in If-Unmodified-Since", target.path)
	}
	return nil
}

// checkConditions evaluates If-Unmodified-Since, If-Match, If-None-Match and If. target is at the request's URL.
// If-Match may name the destination of a COPY or MOVE instead.
func (r *Request) checkConditions(ctx context.Context, target *resource, others ...*resource) error {
	if err := r.checkUnmodifiedSince(target); err != nil {
		return err
	}
	known := append([]*resource{target}, others...)
	isListed := func(tags []string, candidate *resource) bool {
		return candidate.File != nil && (slices.Contains(tags, "*") || slices.Contains(tags, r.formatETag(candidate.File)))
	}
	ifMatch := r.listHeaderTags("If-Match")
	if len(r.HTTP.Header.Values("If-Match")) > 0 && !r.ignoresIfMatch(target) && !slices.ContainsFunc(known, func(candidate *resource) bool { return isListed(ifMatch, candidate) }) {
		return api.NewProblem(api.CodeConflict, "If-Match does not name the current revision of %q", target.path)
	}
	if isListed(r.listHeaderTags("If-None-Match"), target) {
		return api.NewProblem(api.CodeConflict, "%q exists, and matches If-None-Match", target.path)
	}
	for _, list := range r.conditions {
		subject, err := r.describeSubject(ctx, list, known)
		if err != nil || r.isListTrue(list, subject) {
			return err
		}
	}
	if len(r.conditions) > 0 {
		return api.NewProblem(api.CodeConflict, "no list of the If header is true for %q", target.path)
	}
	return nil
}

// describeSubject returns the resource of list, from known if possible. One outside the namespace is unoccupied.
func (r *Request) describeSubject(ctx context.Context, list conditionList, known []*resource) (*resource, error) {
	if list.resourceURL == "" {
		return known[0], nil
	}
	path, isInNamespace, err := r.resolveURL(ctx, list.resourceURL)
	if err != nil || !isInNamespace {
		return &resource{}, err
	}
	if index := slices.IndexFunc(known, func(candidate *resource) bool { return candidate.path == path }); index >= 0 {
		return known[index], nil
	}
	return r.describePath(ctx, path, false)
}

func (r *Request) isListTrue(list conditionList, subject *resource) bool {
	leases := slices.Concat(subject.State.GetLeases(), subject.AncestorLeases)
	return !slices.ContainsFunc(list.conditions, func(term condition) bool {
		if term.etag != "" {
			return (term.etag == r.formatETag(subject.File)) == term.isNegated
		}
		return slices.ContainsFunc(leases, func(lease *shard.Lease) bool { return lease.Token == term.token }) == term.isNegated
	})
}

// isHeld reports whether the caller holds lease and has submitted its token. A lock of another interface has none.
func (r *Request) isHeld(lease *shard.Lease) bool {
	return lease.User == r.Caller.User && (lease.Token == "" || r.isSubmitted(condition{token: lease.Token}))
}

// checkLeases refuses a change of target unless the caller holds a lease of each locked entry that protects it.
// changesParent tells that the request adds or removes the path.
func (r *Request) checkLeases(target *resource, changesParent bool) error {
	leases := target.listCoveringLeases()
	if changesParent {
		leases = slices.Concat(target.State.GetLeases(), target.AncestorLeases)
	}
	for _, lease := range leases {
		isAlternative := func(other *shard.Lease) bool {
			return other == lease || other.IsShared && lease.IsShared
		}
		if !slices.ContainsFunc(leases, func(other *shard.Lease) bool { return isAlternative(other) && r.isHeld(other) }) {
			return api.NewProblem(api.CodeLocked, "%q is locked by user %q, and the request does not hold that lock", lease.Path, lease.User)
		}
	}
	return nil
}
