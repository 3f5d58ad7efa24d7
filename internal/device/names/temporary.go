package names

import "regexp"

var temporaryLabel = regexp.MustCompile(` \(moved [0-9]+\)`)

// IsTemporaryName reports whether name may be a result of FormatTemporaryName.
func IsTemporaryName(name string) bool { return temporaryLabel.MatchString(name) }
