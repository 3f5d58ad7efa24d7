package names

import (
	"fmt"
	"regexp"
	"strings"
)

var recoveredLabel = regexp.MustCompile(` \(recovered [0-9]+\)`)

// FormatRecoveredName returns the name under which an entry is kept after its replacement was interrupted.
func FormatRecoveredName(name string, attempt int) string {
	return AddLabel(name, fmt.Sprintf("recovered %d", attempt))
}

// RemoveRecoveredLabels reverses FormatRecoveredName for each component of entryPath.
func RemoveRecoveredLabels(entryPath string) string {
	if !strings.Contains(entryPath, " (recovered ") {
		return entryPath
	}
	return recoveredLabel.ReplaceAllString(entryPath, "")
}
