// Package ignore decides which paths a device does not sync: device-local
// names, the patterns of .tesseraignore, and selective-sync exclusions.
package ignore

import (
	"fmt"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing/format/gitignore"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/syncer/names"
)

const (
	// FileName is the pattern file in the root of a synced directory.
	FileName = ".tesseraignore"
	// MaxFileBytes is the size limit of the pattern file.
	MaxFileBytes = 1 << 20
)

// Rules is an immutable rule set. The zero value ignores only device-local names.
type Rules struct {
	matcher       gitignore.Matcher
	excludedPaths []string // Case-folded.
}

// ParseRules builds rules from patterns in gitignore syntax and from excluded
// paths relative to the root. It accepts CRLF, and UTF-8 or UTF-16 with a byte order mark.
func ParseRules(patternFile []byte, excludedPaths []string) (Rules, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), patternFile)
	if err != nil {
		return Rules{}, fmt.Errorf("decode %s: %w", FileName, err)
	}
	var patterns []gitignore.Pattern
	for line := range strings.FieldsFuncSeq(string(text), func(character rune) bool { return character == '\r' || character == '\n' }) {
		if strings.TrimSpace(line) != "" && !strings.HasPrefix(line, "#") {
			patterns = append(patterns, gitignore.ParsePattern(line, nil))
		}
	}
	var rules Rules
	if len(patterns) > 0 {
		rules.matcher = gitignore.NewMatcher(patterns)
	}
	for _, excludedPath := range excludedPaths {
		rules.excludedPaths = append(rules.excludedPaths, api.FoldName(excludedPath)+"/")
	}
	return rules, nil
}

// IsIgnored reports whether path or one of its ancestors is ignored.
func (r Rules) IsIgnored(path string, isDirectory bool) bool {
	for name := range strings.SplitSeq(path, "/") {
		if names.IsDeviceLocal(name) {
			return true
		}
	}
	if len(r.excludedPaths) > 0 {
		foldedPath := api.FoldName(path) + "/"
		if slices.ContainsFunc(r.excludedPaths, func(prefix string) bool { return strings.HasPrefix(foldedPath, prefix) }) {
			return true
		}
	}
	if r.matcher == nil {
		return false
	}
	// As in git, a negated pattern cannot include an entry of an ignored directory.
	components := strings.Split(path, "/")
	for length := 1; length <= len(components); length++ {
		if r.matcher.Match(components[:length], isDirectory || length < len(components)) {
			return true
		}
	}
	return false
}
