package names

import (
	"fmt"
	"hash/crc32"
	"strings"
)

const spellingLabel = "spelling "

// FormatSpellingAlias returns a name such as "audio (spelling 187d3695)", which differs between the spellings of name.
func FormatSpellingAlias(name string) string {
	return AddLabel(name, fmt.Sprintf("%s%08x", spellingLabel, crc32.ChecksumIEEE([]byte(name))))
}

// IsSpellingAlias reports whether name may be a result of FormatSpellingAlias.
func IsSpellingAlias(name string) bool { return strings.Contains(name, " ("+spellingLabel) }
