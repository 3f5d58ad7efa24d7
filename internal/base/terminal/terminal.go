// Package terminal makes text from other users safe to print.
package terminal

import (
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Escape replaces control characters, bidirectional overrides and invalid UTF-8 in text with Go escape sequences.
func Escape(text string) string {
	var escaped strings.Builder
	escaped.Grow(len(text))
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		isInvalid := character == utf8.RuneError && size == 1
		if isInvalid || unicode.IsControl(character) || size > 1 && unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			escaped.WriteString(strings.Trim(strconv.QuoteToASCII(text[:size]), `"`))
		} else {
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}
