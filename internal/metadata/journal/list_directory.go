package journal

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
	"github.com/tessera-drive/tessera/internal/raft/kv"
)

// pageToken is the decoded form of a listing's page token.
type pageToken struct {
	// seq is 0 for the first page.
	seq uint64
	// position identifies the last item of the previous page.
	position string
}

func (p pageToken) String() string {
	return base64.RawURLEncoding.EncodeToString(append(binary.AppendUvarint(nil, p.seq), p.position...))
}

// ReplacePageTokenSeq returns the token that continues a listing as of seq. It does not change an empty or malformed token.
func ReplacePageTokenSeq(token string, seq uint64) string {
	decoded, err := base64.RawURLEncoding.DecodeString(token)
	if _, size := binary.Uvarint(decoded); err == nil && size > 0 {
		return pageToken{seq: seq, position: string(decoded[size:])}.String()
	}
	return token
}

// parsePageToken returns the view that the page describes and the position within it.
func (v *view) parsePageToken(query *journalpb.Query) (*view, pageToken, *refusal) {
	var token pageToken
	if query.PageToken != "" {
		decoded, err := base64.RawURLEncoding.DecodeString(query.PageToken)
		seq, size := binary.Uvarint(decoded)
		if err != nil || seq == 0 {
			return nil, token, newRefusal(api.CodeInvalidRequest, "page_token is not the next_page_token of a listing")
		}
		token = pageToken{seq: seq, position: string(decoded[size:])}
	}
	selected, reason := v.selectSeq(cmp.Or(token.seq, query.Seq))
	return selected, token, reason
}

type namedLink struct {
	foldedName string
	fileID     uint64
}

// listLinks returns the first limit children of directory whose folded names follow afterName.
func (v *view) listLinks(directory *node, afterName string, limit int) []namedLink {
	prefix := newLinkKey(prefixLink, v.namespace, directory, "")
	// Names do not contain NUL, so this bound also skips the old links of afterName.
	firstName := afterName + "\x01"
	var links []namedLink
	for key, value := range v.state.Scan(newLinkKey(prefixLink, v.namespace, directory, firstName), kv.PrefixEnd(prefix)) {
		if link := decodeRecord[journalpb.Link](value); link.StartSeq <= v.seq {
			if links = append(links, namedLink{foldedName: string(key[len(prefix):]), fileID: link.FileId}); len(links) == limit {
				break
			}
		}
	}
	if !v.hasLaterChanges(directory) {
		return links
	}
	upper := kv.PrefixEnd(newLinkKey(prefixOldLink, v.namespace, directory, ""))
	if len(links) == limit {
		upper = newLinkKey(prefixOldLink, v.namespace, directory, links[limit-1].foldedName)
	}
	maxCount := len(links) + limit
	for key, value := range v.state.Scan(newLinkKey(prefixOldLink, v.namespace, directory, firstName), upper) {
		remainder, endSeq := cutLastInteger(key)
		if endSeq <= v.seq {
			continue
		}
		if link := decodeRecord[journalpb.Link](value); link.StartSeq <= v.seq {
			foldedName := string(remainder[len(prefix) : len(remainder)-1])
			if links = append(links, namedLink{foldedName: foldedName, fileID: link.FileId}); len(links) == maxCount {
				break
			}
		}
	}
	slices.SortFunc(links, func(a, b namedLink) int { return strings.Compare(a.foldedName, b.foldedName) })
	return links[:min(len(links), limit)]
}

// Entries that were created together have nearby file IDs, and a step of a scan costs a fraction of a lookup.
const (
	// nodeScanLength is the number of links whose nodes are read together.
	nodeScanLength = 4096
	// A run of at least minNodeRunLength file IDs, each within maxFileIDGap of the previous one, is scanned.
	minNodeRunLength = 16
	maxFileIDGap     = 4
)

// scanNodes returns the node of each link, or nil for a node that needs a lookup.
func (v *view) scanNodes(links []namedLink) []*node {
	nodes := make([]*node, len(links))
	if len(links) < minNodeRunLength {
		return nodes
	}
	indexes := make([]int, len(links))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(links[a].fileID, links[b].fileID) })
	for len(indexes) > 0 {
		runLength := 1
		for runLength < len(indexes) && links[indexes[runLength]].fileID-links[indexes[runLength-1]].fileID <= maxFileIDGap {
			runLength++
		}
		run := indexes[:runLength]
		if indexes = indexes[runLength:]; runLength < minNodeRunLength {
			continue
		}
		firstID, lastID := links[run[0]].fileID, links[run[runLength-1]].fileID
		for key, value := range v.state.Scan(newKey(prefixNode, v.namespace, firstID), newKey(prefixNode, v.namespace, lastID+1)) {
			if _, fileID := cutLastInteger(key); fileID != links[run[0]].fileID {
				continue
			}
			if current := decodeRecord[node](bytes.Clone(value)); current.Revision <= v.seq {
				nodes[run[0]] = current
			}
			run = run[1:]
		}
	}
	return nodes
}

// treeWalk collects entries depth first.
type treeWalk struct {
	*view
	isRecursive bool
	limit       int
	entries     []*entry
}

// visitDirectory collects the entries beneath directory that follow afterPath, which is relative to it.
func (w *treeWalk) visitDirectory(directory *entry, afterPath string) {
	afterName, remainder, _ := strings.Cut(afterPath, "/")
	if w.isRecursive && afterName != "" {
		if child := w.findChild(directory, afterName); child != nil && child.isDirectory() {
			w.visitDirectory(child, remainder)
		}
	}
	if len(w.entries) == w.limit {
		return
	}
	links := w.listLinks(directory.node, api.FoldName(afterName), w.limit-len(w.entries))
	var scannedNodes []*node
	for index, link := range links {
		if index%nodeScanLength == 0 {
			scannedNodes = w.scanNodes(links[index:min(index+nodeScanLength, len(links))])
		}
		child := &entry{node: scannedNodes[index%nodeScanLength], parent: directory}
		if child.node == nil {
			child = w.getChild(directory, link.fileID)
		}
		if child == nil || len(w.entries) == w.limit {
			return
		}
		w.entries = append(w.entries, child)
		if w.isRecursive && child.isDirectory() {
			w.visitDirectory(child, "")
		}
	}
}

func (v *view) listDirectory(query *journalpb.Query, answer *journalpb.Answer) *refusal {
	selected, token, reason := v.parsePageToken(query)
	if reason != nil {
		return reason
	}
	directory, reason := selected.selectEntry(query.FileId, query.Path)
	if reason != nil {
		return reason
	}
	if !directory.isDirectory() {
		return newRefusal(api.CodeInvalidRequest, "%q is a %s, expected a directory", directory.getPath(), directory.Kind)
	}
	limit := getLimit(query, api.MaxListLimit)
	// One extra entry shows whether another page follows.
	walk := treeWalk{view: selected, isRecursive: query.Type == journalpb.Query_LIST_TREE, limit: limit + 1}
	walk.visitDirectory(directory, token.position)
	if len(walk.entries) > limit {
		walk.entries = walk.entries[:limit]
		relativePath := strings.TrimPrefix(walk.entries[limit-1].getPath(), directory.getPath()+"/")
		answer.NextPageToken = pageToken{seq: selected.seq, position: relativePath}.String()
	}
	answer.Seq = selected.seq
	for _, file := range walk.entries {
		if !file.IsPurged {
			appendFileInfo(answer, file, "")
		}
	}
	return nil
}
