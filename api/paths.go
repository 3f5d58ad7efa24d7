package api

import (
	"strings"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// ValidateName returns a Problem unless name is a valid path component: 1 to
// MaxNameBytes of UTF-8 without "/" or NUL, other than "." and "..".
func ValidateName(name string) error {
	switch {
	case name == "":
		return NewProblem(CodeInvalidPath, "name is empty; a path has no leading, trailing or repeated slash")
	case len(name) > MaxNameBytes:
		return NewProblem(CodeInvalidPath, "name has %d bytes, the limit is %d", len(name), MaxNameBytes)
	case name == "." || name == "..":
		return NewProblem(CodeInvalidPath, "name %q is reserved", name)
	case strings.ContainsAny(name, "/\x00"):
		return NewProblem(CodeInvalidPath, "name %q contains a slash or NUL", name)
	case !utf8.ValidString(name):
		return NewProblem(CodeInvalidPath, "name %q is not valid UTF-8", name)
	}
	return nil
}

// ValidatePath returns a Problem unless path is one or more valid names joined by "/".
func ValidatePath(path string) error {
	if len(path) > MaxPathBytes {
		return NewProblem(CodeInvalidPath, "path has %d bytes, the limit is %d", len(path), MaxPathBytes)
	}
	if depth := strings.Count(path, "/") + 1; depth > MaxPathDepth {
		return NewProblem(CodeInvalidPath, "path has %d components, the limit is %d", depth, MaxPathDepth)
	}
	for name := range strings.SplitSeq(path, "/") {
		if err := ValidateName(name); err != nil {
			return err
		}
	}
	return nil
}

// FoldName returns the key under which name is unique in its directory: its
// case-folded NFC form. Folding the decomposed form makes canonically
// equivalent names fold alike.
func FoldName(name string) string {
	for index := range len(name) {
		if name[index] >= utf8.RuneSelf {
			return norm.NFC.String(cases.Fold().String(norm.NFD.String(name)))
		}
	}
	return strings.ToLower(name)
}
