package names

import (
	"fmt"
	"regexp"
	"strings"
)

var windowsDeviceName = regexp.MustCompile(`(?i)^(con|prn|aux|nul|conin\$|conout\$|(com|lpt)[0-9¹²³]) *(\.|$)`)

// ValidateWindowsName returns an error if Windows cannot store an entry called name.
func ValidateWindowsName(name string) error {
	for _, character := range name {
		if character < ' ' || strings.ContainsRune(`<>:"\|?*`, character) {
			return fmt.Errorf("name %q contains %q, which Windows forbids", name, character)
		}
	}
	if strings.HasSuffix(name, ".") || strings.HasSuffix(name, " ") {
		return fmt.Errorf("name %q ends in a period or space, which Windows forbids", name)
	}
	if windowsDeviceName.MatchString(name) {
		return fmt.Errorf("name %q is a reserved device name on Windows", name)
	}
	return nil
}
