// Package bytesize parses the sizes that users type.
package bytesize

import (
	"errors"
	"strings"

	"github.com/dustin/go-humanize"
)

// Parse takes a number with an optional unit such as KiB or MB. It refuses a comma, which is the decimal separator in many languages.
func Parse(text string) (byteCount uint64, err error) {
	if strings.Contains(text, ",") {
		return 0, errors.New("expected a size without a comma, such as 1.5TB")
	}
	return humanize.ParseBytes(text)
}
