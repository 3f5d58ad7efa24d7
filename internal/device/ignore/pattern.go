package ignore

import (
	"path"
	"strings"
)

// anyDepth is the segment that matches any number of path components.
const anyDepth = "**"

// characterClasses holds the ranges of each POSIX class, in the syntax of path.Match.
var characterClasses = map[string]string{
	"alnum": "0-9A-Za-z", "alpha": "A-Za-z", "blank": " \t", "cntrl": "\x00-\x1f\x7f", "digit": "0-9", "graph": "!-~",
	"lower": "a-z", "print": " -~", "punct": "!-/:-@[-`{-~", "space": " \t\n\r", "upper": "A-Z", "xdigit": "0-9A-Fa-f",
}

// pattern is one line of the pattern file.
type pattern struct {
	// segments has one path.Match pattern per path component, or anyDepth.
	segments                   []string
	isNegated, isDirectoryOnly bool
}

// parsePattern follows gitignore(5). isValid is false for a line that matches nothing.
func parsePattern(line string) (parsed pattern, isValid bool) {
	line, parsed.isNegated = strings.CutPrefix(trimUnescapedSpaces(line), "!")
	line, parsed.isDirectoryOnly = strings.CutSuffix(line, "/")
	if !strings.Contains(line, "/") {
		parsed.segments = []string{anyDepth}
	}
	var segment string
	for input := []rune(strings.TrimPrefix(line, "/") + "/"); len(input) > 0; {
		switch character := input[0]; {
		case character == '/':
			if len(segment) > 1 && strings.Trim(segment, "*") == "" {
				segment = anyDepth
			}
			parsed.segments, segment, input = append(parsed.segments, segment), "", input[1:]
		case character == '\\' && len(input) == 2:
			return parsed, false
		case character == '\\' && input[1] == '/':
			input = input[1:]
		case character == '\\':
			segment, input = segment+string(input[:2]), input[2:]
		case character == '[':
			var class string
			if class, input = translateClass(input[1:]); class == "" {
				return parsed, false
			}
			segment += class
		default:
			segment, input = segment+string(character), input[1:]
		}
	}
	if parsed.segments[len(parsed.segments)-1] == anyDepth {
		parsed.segments = append(parsed.segments, "*") // A final "**" matches at least one component.
	}
	return parsed, true
}

func trimUnescapedSpaces(line string) string {
	trimmed := strings.TrimRight(line, " ")
	if backslashCount := len(trimmed) - len(strings.TrimRight(trimmed, `\`)); backslashCount%2 == 1 && trimmed != line {
		return trimmed + " "
	}
	return trimmed
}

// translateClass converts the bracket expression that input continues to the syntax
// of path.Match, and returns the input after it. class is "" if the expression is malformed.
func translateClass(input []rune) (class string, remainder []rune) {
	prefix := "["
	if input[0] == '!' || input[0] == '^' {
		prefix, input = "[^", input[1:]
	}
	var rangeStart string
	for len(input) > 1 {
		if input[0] == ']' && class != "" {
			return prefix + class + "]", input[1:]
		}
		if input[0] == '[' && input[1] == ':' {
			body, _, isClosed := strings.Cut(string(input[2:]), "]")
			if name, isNamed := strings.CutSuffix(body, ":"); isClosed && isNamed {
				if characterClasses[name] == "" {
					return "", nil
				}
				class, rangeStart, input = class+characterClasses[name], "", input[len("[:]")+len(body):]
				continue
			}
		}
		isRange := input[0] == '-' && rangeStart != "" && input[1] != ']'
		if isRange {
			input = input[1:]
		}
		if input[0] == '\\' {
			input = input[1:]
		}
		if escaped := `\` + string(input[0]); isRange {
			class, rangeStart = class+rangeStart+"-"+escaped, ""
		} else {
			class, rangeStart = class+escaped, escaped
		}
		input = input[1:]
	}
	return "", nil
}

// matchComponents reports whether the pattern matches a whole path. It backtracks to the last anyDepth only.
func (p pattern) matchComponents(components []string, isDirectory bool) bool {
	if p.isDirectoryOnly && !isDirectory || !matchSegment(p.segments[len(p.segments)-1], components[len(components)-1]) {
		return false
	}
	segmentIndex, retrySegmentIndex, retryIndex := 0, -1, 0
	for index := 0; index < len(components); {
		switch hasSegment := segmentIndex < len(p.segments); {
		case hasSegment && p.segments[segmentIndex] == anyDepth:
			segmentIndex++
			retrySegmentIndex, retryIndex = segmentIndex, index
		case hasSegment && matchSegment(p.segments[segmentIndex], components[index]):
			segmentIndex, index = segmentIndex+1, index+1
		case retrySegmentIndex >= 0:
			retryIndex++
			segmentIndex, index = retrySegmentIndex, retryIndex
		default:
			return false
		}
	}
	return segmentIndex == len(p.segments)
}

func matchSegment(segment, name string) bool {
	isMatch, _ := path.Match(segment, name) // parsePattern produces only valid syntax.
	return isMatch
}
