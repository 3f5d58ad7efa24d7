package nameindex

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/cherokee"
)

// Pattern matches the names that contain each of its words.
type Pattern struct {
	// words are folded and distinct. The longest is first, because it is usually the most selective.
	words [][]byte
	// trigramHashes covers all words.
	trigramHashes []uint32
}

// ParsePattern splits query into words at white space, asterisks and quotation marks. An error is an *api.Problem.
func ParsePattern(query string) (Pattern, error) {
	switch {
	case len(query) > api.MaxSearchQueryBytes:
		return Pattern{}, api.NewProblem(api.CodeInvalidRequest, "query has %d bytes, the limit is %d", len(query), api.MaxSearchQueryBytes)
	case !utf8.ValidString(query) || strings.ContainsRune(query, 0):
		return Pattern{}, api.NewProblem(api.CodeInvalidRequest, "query is %q, expected UTF-8 text without NUL", query)
	case strings.ContainsRune(query, '/'):
		return Pattern{}, api.NewProblem(api.CodeInvalidRequest, `query %q contains "/", but search matches names, not paths`, query)
	}
	words := bytes.FieldsFunc(appendFolded(nil, query), func(character rune) bool { return unicode.IsSpace(character) || character == '*' || character == '"' })
	if len(words) == 0 {
		return Pattern{}, api.NewProblem(api.CodeInvalidRequest, "query is %q, expected at least one word", query)
	}
	slices.SortFunc(words, func(a, b []byte) int { return cmp.Or(cmp.Compare(len(b), len(a)), bytes.Compare(a, b)) })
	pattern := Pattern{words: slices.CompactFunc(words, bytes.Equal)}
	for _, word := range pattern.words {
		for offset := range len(word) - 2 {
			pattern.trigramHashes = append(pattern.trigramHashes, hashTrigram(word[offset:]))
		}
	}
	return pattern, nil
}

// MatchesName reports whether name contains every word.
func (p Pattern) MatchesName(name string) bool { return p.matchesFolded(appendFolded(nil, name)) }

func (p Pattern) matchesFolded(foldedText []byte) bool {
	for _, word := range p.words {
		if !bytes.Contains(foldedText, word) {
			return false
		}
	}
	return true
}

// appendFolded appends text without differences of case, Unicode normalization form, character width, diacritics and typographic punctuation.
func appendFolded(buffer []byte, text string) []byte {
	start := len(buffer)
	buffer = append(buffer, text...)
	for index, character := range buffer[start:] {
		if character >= utf8.RuneSelf {
			return append(buffer[:start], foldUnicode(text)...)
		}
		if 'A' <= character && character <= 'Z' {
			buffer[start+index] += 'a' - 'A'
		}
	}
	return buffer
}

// asciiReplacer covers the lowercase Latin letters and the punctuation that have an ASCII spelling but no Unicode decomposition.
// The keyboards of phones replace ASCII apostrophes, quotation marks and hyphens as the user types.
var asciiReplacer = strings.NewReplacer(
	"ł", "l", "ø", "o", "đ", "d", "ð", "d", "ħ", "h", "ŧ", "t", "ı", "i", "æ", "ae", "œ", "oe", "þ", "th",
	"‘", "'", "’", "'", "ʼ", "'", "“", `"`, "”", `"`, "„", `"`, "‐", "-", "–", "-", "—", "-",
)

// foldUnicode removes only the block Combining Diacritical Marks. Other marks, such as Indic vowel signs, distinguish words.
func foldUnicode(text string) string {
	folded := cherokee.CompleteFolding(cases.Fold().String(norm.NFKD.String(text)))
	return norm.NFKC.String(strings.Map(func(character rune) rune {
		if 0x0300 <= character && character <= 0x036f {
			return -1
		}
		return character
	}, asciiReplacer.Replace(folded)))
}

// hashTrigram hashes the first three bytes of text.
func hashTrigram(text []byte) uint32 {
	const multiplier = 0x9e3779b1
	return (uint32(text[0]) | uint32(text[1])<<8 | uint32(text[2])<<16) * multiplier
}
