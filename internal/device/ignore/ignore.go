// Package ignore decides which paths a device does not sync: device-local
// names, the patterns of .tesseraignore, and selective-sync exclusions.
package ignore

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"github.com/tessera-drive/tessera/internal/device/names"
)

const (
	// FileName is the pattern file in the root of a synced directory.
	FileName = ".tesseraignore"
	// MaxFileBytes is the size limit of the pattern file.
	MaxFileBytes = 1 << 20
)

// Rules is an immutable rule set. The zero value ignores only device-local names.
type Rules struct {
	// Problem describes the first line of the pattern file that may not mean what its author intended, or is nil.
	Problem       error
	patterns      []pattern
	former        *Rules // See WithFormerPatterns.
	project       *Rules // See WithProjectPatterns.
	rootPath      string
	excludedPaths []string // Case-folded.
	onlyPaths     []string // Case-folded.
}

// ParseRules builds rules from patterns in gitignore syntax and from excluded
// paths relative to the root. It accepts CRLF, and UTF-8 or UTF-16 with a byte order mark.
func ParseRules(patternFile []byte, excludedPaths []string) Rules {
	rules := Rules{}.WithExclusions(excludedPaths)
	text, hasMark := bytes.CutPrefix(patternFile, []byte("\ufeff"))
	if !hasMark {
		text, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), patternFile) // The decoders replace invalid input.
	}
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n") {
		if strings.TrimSpace(line) == "" || strings.HasPrefix(line, "#") {
			continue
		}
		if rules.Problem == nil && (!utf8.ValidString(line) || strings.Contains(line, "\x00")) {
			rules.Problem = fmt.Errorf("line %d, %.100q, is not UTF-8 text; save the file as UTF-8", index+1, line)
		}
		// Unknown characters match anything, so that the files which the line names stay on the device.
		if parsed, isValid := parsePattern(norm.NFC.String(strings.ToValidUTF8(line, "?*"))); isValid {
			rules.patterns = append(rules.patterns, parsed)
		}
	}
	return rules
}

// WithFormerPatterns returns a copy of r that also ignores what the patterns of former do. former may be nil.
func (r Rules) WithFormerPatterns(former *Rules) Rules {
	if r.former = nil; former != nil {
		r.former = &Rules{patterns: former.patterns}
	}
	return r
}

// WithProjectPatterns returns a copy of r, for the subdirectory rootPath of a namespace, that also ignores
// what the patterns at the top of that namespace do. project may be nil.
func (r Rules) WithProjectPatterns(project *Rules, rootPath string) Rules {
	r.project, r.rootPath = project, rootPath
	return r
}

// IsIgnored reports whether path or one of its ancestors is ignored. No pattern matches the pattern
// file, and a conflict copy is matched and selected under the name of its original.
func (r Rules) IsIgnored(path string, isDirectory bool) bool {
	for name := range strings.SplitSeq(path, "/") {
		if names.IsDeviceLocal(name) {
			return true
		}
	}
	if r.former != nil && r.former.IsIgnored(path, isDirectory) {
		return true
	}
	originalPath := names.RemoveConflictLabels(path)
	if r.project != nil && originalPath != FileName && r.project.IsIgnored(r.rootPath+"/"+path, isDirectory) {
		return true
	}
	isSelected := r.isSelected(path, isDirectory) || r.isSelected(originalPath, isDirectory)
	if isExcluded := r.isExcluded(path) || isOmittedInRecovered(path, isDirectory, r.matchExclusions) || originalPath != path && r.isExcludedInOriginal(path) || !isSelected || names.IsRepositoryLock(path); isExcluded || len(r.patterns) == 0 || originalPath == FileName && !isDirectory {
		return isExcluded
	}
	return r.matchPath(originalPath, isDirectory) || isOmittedInRecovered(originalPath, isDirectory, r.matchPath)
}

func (r Rules) matchPath(path string, isDirectory bool) (isIgnored bool) {
	// As in git, a negated pattern cannot include an entry of an ignored directory.
	components := strings.Split(norm.NFC.String(path), "/")
	for length := 1; length <= len(components); length++ {
		if r.matchPatterns(components[:length], isDirectory || length < len(components)) {
			return true
		}
	}
	return false
}

// matchPatterns applies the last pattern that matches.
func (r Rules) matchPatterns(components []string, isDirectory bool) (isIgnored bool) {
	for _, current := range slices.Backward(r.patterns) {
		if current.matchComponents(components, isDirectory) {
			return !current.isNegated
		}
	}
	return false
}
