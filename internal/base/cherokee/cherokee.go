// Package cherokee completes the case folding of names. The folding that stored keys depend on
// exchanges the two cases of Cherokee letters, instead of mapping both to one.
package cherokee

import (
	"strings"
	"unicode"
)

const firstLetter = '\u13a0'

func isLetter(character rune) bool {
	return character >= firstLetter && unicode.Is(unicode.Cherokee, character)
}

// HasLetter reports whether name has a Cherokee letter.
func HasLetter(name string) bool { return strings.ContainsFunc(name, isLetter) }

// ConvertCase maps only the Cherokee letters of name to letterCase, which is unicode.UpperCase or unicode.LowerCase.
func ConvertCase(name string, letterCase int) string {
	return strings.Map(func(character rune) rune {
		if isLetter(character) {
			return unicode.To(letterCase, character)
		}
		return character
	}, name)
}

// CompleteFolding returns a key that is equal for folded names that differ only in case.
func CompleteFolding(foldedName string) string { return ConvertCase(foldedName, unicode.UpperCase) }
