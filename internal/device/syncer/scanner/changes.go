package scanner

import (
	"maps"
	"slices"
	"strings"
)

// maxChangeCount bounds a Changes value. Beyond it, a full scan is cheaper than the bookkeeping.
const maxChangeCount = 100_000

// Changes is a set of paths to scan, stored as a trie. The zero value is empty.
type Changes struct {
	isRecursive bool
	children    map[string]*Changes
	count       int // Nodes in the trie; kept at the root only.
}

// AddPath requests a scan of the entry at path and, if isRecursive, of everything beneath it.
func (c *Changes) AddPath(path string, isRecursive bool) {
	if path == "." || c.count >= maxChangeCount {
		if isRecursive || path != "." {
			*c = Changes{isRecursive: true}
		}
		return
	}
	current := c
	for name := range strings.SplitSeq(path, "/") {
		if current.isRecursive {
			return
		}
		if current.children == nil {
			current.children = map[string]*Changes{}
		}
		if current.children[name] == nil {
			current.children[strings.Clone(name)] = &Changes{}
			c.count++
		}
		current = current.children[name]
	}
	current.isRecursive = current.isRecursive || isRecursive
}

// IsEmpty reports whether there is nothing to scan.
func (c *Changes) IsEmpty() bool { return !c.isRecursive && len(c.children) == 0 }

// IsFullScan reports whether everything is to be scanned.
func (c *Changes) IsFullScan() bool { return c.isRecursive }

// getChild returns the changes at and beneath name, or nil.
func (c *Changes) getChild(name string) *Changes {
	if c.isRecursive {
		return c
	}
	return c.children[name]
}

func (c *Changes) listNames() []string { return slices.Sorted(maps.Keys(c.children)) }
