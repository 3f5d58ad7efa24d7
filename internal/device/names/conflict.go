// Package names holds the sync client's rules about file names: conflict
// copies, names that a platform forbids, lock files and packages.
package names

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tessera-drive/tessera/api"
)

const (
	maxLabelBytes     = 40
	maxExtensionBytes = 32
)

var conflictSuffix = regexp.MustCompile(` \(conflict [^()]* \d{4}-\d\d-\d\d( \d+)?\)`)

// Author identifies the user and device in the name of a conflict copy.
type Author struct {
	User   string
	Device string
}

func (a Author) formatLabel() string {
	return fmt.Sprintf("conflict %s %s ", sanitizeLabel(a.User), sanitizeLabel(a.Device))
}

// IsConflictName reports whether name has the conflict suffix of author.
func IsConflictName(name string, author Author) bool {
	return strings.Contains(name, " ("+author.formatLabel())
}

// FormatConflictName returns a name such as "cut (conflict ana laptop 2027-01-08).prproj".
// It replaces an existing conflict suffix. An attempt above 1 is appended to make the name unique.
func FormatConflictName(name string, author Author, date time.Time, attempt int) string {
	label := author.formatLabel() + date.Format(time.DateOnly)
	if attempt > 1 {
		label += fmt.Sprintf(" %d", attempt)
	}
	return AddLabel(conflictSuffix.ReplaceAllString(name, ""), label)
}

// RemoveConflictLabels returns the path of the original, if entryPath is or is beneath a conflict copy.
func RemoveConflictLabels(entryPath string) string {
	if !strings.Contains(entryPath, " (conflict ") {
		return entryPath
	}
	components := strings.Split(entryPath, "/")
	for index, name := range components {
		components[index] = cmp.Or(conflictSuffix.ReplaceAllString(name, ""), name)
	}
	return strings.Join(components, "/")
}

// FormatTemporaryName returns the name under which an entry waits while another takes its place.
func FormatTemporaryName(name string, attempt int) string {
	return AddLabel(name, fmt.Sprintf("moved %d", attempt))
}

// AddLabel inserts " (label)" before the extension of name, truncating the stem to fit api.MaxNameBytes.
func AddLabel(name, label string) string {
	stem, extension := splitExtension(name)
	suffix := " (" + label + ")" + extension
	return truncateText(stem, api.MaxNameBytes-len(suffix)) + suffix
}

// TruncateName shortens the stem of name so that it has at most maxBytes, which must exceed 32.
func TruncateName(name string, maxBytes int) string {
	stem, extension := splitExtension(name)
	return truncateText(stem, maxBytes-len(extension)) + extension
}

func splitExtension(name string) (stem, extension string) {
	extension = path.Ext(name)
	if extension == name || len(extension) > maxExtensionBytes {
		return name, ""
	}
	return strings.TrimSuffix(name, extension), extension
}

func sanitizeLabel(label string) string {
	return truncateText(strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) || strings.ContainsRune("_@", character) {
			return character
		}
		return '-'
	}, label), maxLabelBytes)
}

func truncateText(text string, maxBytes int) string {
	if len(text) <= maxBytes {
		return text
	}
	for maxBytes > 0 && !utf8.RuneStart(text[maxBytes]) {
		maxBytes--
	}
	return text[:maxBytes]
}
