package journal

import (
	"bytes"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// api.FoldName exchanges the two cases of a Cherokee letter instead of merging them, and stored links have
// such keys. A lookup of a name with these letters therefore considers each stored spelling.

// maxSpellingCount bounds the other spellings that one lookup considers, among the current links and among the superseded ones.
const maxSpellingCount = 16

func isCherokee(letter rune) bool {
	return letter >= utf8.RuneSelf && unicode.Is(unicode.Cherokee, letter)
}

// listOtherSpellings returns the folded names that links of directory have or had, and that differ from foldedName only in the case of Cherokee letters.
func (v *view) listOtherSpellings(directory *node, foldedName string) []string {
	if v.state.usesExactSpelling || !strings.ContainsFunc(foldedName, isCherokee) {
		return nil
	}
	spellings := append(v.scanSpellings(prefixLink, directory, foldedName), v.scanSpellings(prefixOldLink, directory, foldedName)...)
	prefix := newLinkKey(prefixLink, v.namespace, directory, "")
	v.state.lookupCount += len(v.state.writes) / maxUnindexedWrites
	for _, write := range v.state.writes { // Scans do not observe these.
		if name, isLink := bytes.CutPrefix(write.key, prefix); isLink && len(name) == len(foldedName) && strings.EqualFold(string(name), foldedName) {
			spellings = append(spellings, string(name))
		}
	}
	slices.Sort(spellings)
	return slices.DeleteFunc(slices.Compact(spellings), func(spelling string) bool { return spelling == foldedName })
}

// scanSpellings extends the prefixes that occur in keys of keyKind, one letter at a time. A result may have no key.
func (v *view) scanSpellings(keyKind byte, directory *node, foldedName string) []string {
	spellings := []string{""}
	for _, letter := range foldedName {
		var extended []string
		for _, spelling := range spellings {
			if !isCherokee(letter) {
				extended = append(extended, spelling+string(letter))
				continue
			}
			for _, candidate := range [...]string{spelling + string(letter), spelling + string(unicode.SimpleFold(letter))} {
				for range scanPrefix(v.state, newLinkKey(keyKind, v.namespace, directory, candidate)) {
					extended = append(extended, candidate)
					break
				}
			}
		}
		spellings = extended[:min(len(extended), maxSpellingCount)]
	}
	return spellings
}
