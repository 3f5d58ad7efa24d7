package httpapi

import (
	"math"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tessera-drive/tessera/api"
)

// unmatchedRevision is the base for an entity tag that no revision has.
const unmatchedRevision api.Seq = math.MaxInt64

var (
	eTagPattern = regexp.MustCompile(`(?:W/)?"[^"]*"`)
	// eTagListPattern allows empty elements, as RFC 9110 requires.
	eTagListPattern = regexp.MustCompile(`^[ \t,]*(?:` + eTagPattern.String() + `[ \t]*(?:,[ \t,]*|$))+$`)
)

func formatETag(revision api.Seq) string {
	return `"` + strconv.FormatUint(uint64(revision), 10) + `"`
}

// getETagLists joins repeated field lines, which RFC 9110 defines as one list.
func getETagLists(header http.Header) (ifMatch, ifNoneMatch string) {
	return strings.Join(header.Values("If-Match"), ","), strings.Join(header.Values("If-None-Match"), ",")
}

// parseBaseRevisions returns the distinct base revisions that a PUT or DELETE accepts, or only 0 to create a file.
func parseBaseRevisions(request *http.Request) ([]api.Seq, error) {
	ifMatch, ifNoneMatch := getETagLists(request.Header)
	switch {
	case ifMatch != "" && ifNoneMatch != "":
		return nil, api.NewProblem(api.CodeInvalidRequest, "the request has both If-Match and If-None-Match, expected one")
	case ifNoneMatch == "*" && request.Method == http.MethodPut:
		return []api.Seq{0}, nil
	case ifMatch == "" || ifMatch == "*":
		// "If-Match: *" would replace a revision that the author has not seen.
		return nil, api.NewProblem(api.CodePreconditionRequired, `send If-Match: "REVISION" to change a file, or If-None-Match: * to create one`)
	}
	if !eTagListPattern.MatchString(ifMatch) {
		return nil, api.NewProblem(api.CodeInvalidRequest, `If-Match is %s, expected revisions in double quotes, such as "7"`, ifMatch)
	}
	var revisions []api.Seq
	for _, tag := range eTagPattern.FindAllString(ifMatch, -1) {
		// If-Match compares strongly, so a weak tag matches nothing.
		if revision, err := strconv.ParseUint(strings.Trim(tag, `"`), 10, 63); err == nil && revision > 0 && formatETag(api.Seq(revision)) == tag {
			revisions = append(revisions, api.Seq(revision))
		}
	}
	if len(revisions) == 0 {
		return []api.Seq{unmatchedRevision}, nil
	}
	slices.Sort(revisions)
	return slices.Compact(revisions), nil
}

// containsETag reports whether a list of entity tags has etag or is "*".
func containsETag(list, etag string) bool {
	for candidate := range strings.SplitSeq(list, ",") {
		if candidate = strings.TrimSpace(candidate); candidate == etag || candidate == "*" {
			return true
		}
	}
	return false
}

// byteRange is the half-open interval from start to end.
type byteRange struct{ start, end int64 }

// parseRange applies a Range header to a file of size bytes. As RFC 9110 allows, it
// ignores a header that is malformed, has another unit or has several ranges.
func parseRange(header string, size int64) (selected byteRange, isPartial bool, err error) {
	specification, isBytes := strings.CutPrefix(strings.ToLower(header), "bytes=")
	firstText, lastText, hasHyphen := strings.Cut(strings.TrimSpace(specification), "-")
	first, hasFirst := parsePosition(firstText)
	last, hasLast := parsePosition(lastText)
	selected = byteRange{0, size}
	switch {
	case !isBytes || !hasHyphen:
		return selected, false, nil
	case firstText == "" && hasLast && (size > 0 || last == 0):
		selected.start = size - min(last, size)
	case hasFirst && lastText == "":
		selected.start = first
	case hasFirst && hasLast && first <= last:
		selected = byteRange{first, min(last, size-1) + 1}
	default:
		return selected, false, nil
	}
	if selected.start >= size {
		return byteRange{}, false, api.NewProblem(api.CodeRangeNotSatisfiable, "Range %q selects none of the file's %d bytes", header, size)
	}
	return selected, true, nil
}

// parsePosition decodes decimal digits, saturating on overflow.
func parsePosition(text string) (position int64, isValid bool) {
	value, _ := strconv.ParseUint(text, 10, 63) // Returns the maximum for a number that is too large.
	return int64(value), text != "" && strings.Trim(text, "0123456789") == ""
}
