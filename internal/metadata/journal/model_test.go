package journal_test

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// modelEntry and modelTree are a naive namespace: a map by full path, copied for each seq.
type modelEntry struct {
	id       api.FileID
	path     string
	kind     api.Kind
	revision api.Seq
	// subtreeSeq is the last seq at which anything beneath a directory changed.
	subtreeSeq api.Seq
	blocks     block.List
}

// modelTree is keyed by folded path.
type modelTree map[string]modelEntry

func (t modelTree) findEntry(id api.FileID, entryPath string) (modelEntry, bool) {
	if id == 0 {
		entry, found := t[api.FoldName(entryPath)]
		return entry, found
	}
	for _, entry := range t {
		if entry.id == id {
			return entry, true
		}
	}
	return modelEntry{}, false
}

// removeSubtree returns the removed descendants of root.
func (t modelTree) removeSubtree(root string) (descendants []modelEntry) {
	delete(t, api.FoldName(root))
	for key, entry := range t {
		if strings.HasPrefix(key, api.FoldName(root)+"/") {
			descendants = append(descendants, entry)
			delete(t, key)
		}
	}
	return descendants
}

func (t modelTree) moveDescendants(oldPath, newPath string) {
	for _, entry := range t.removeSubtree(oldPath) {
		entry.path = newPath + entry.path[len(oldPath):]
		t[api.FoldName(entry.path)] = entry
	}
}

func (t modelTree) listDepthFirst() []modelEntry {
	return slices.SortedFunc(maps.Values(t), func(a, b modelEntry) int {
		return slices.Compare(strings.Split(api.FoldName(a.path), "/"), strings.Split(api.FoldName(b.path), "/"))
	})
}

type model struct {
	// trees is indexed by seq.
	trees    []modelTree
	lastID   api.FileID
	isPurged map[api.FileID]bool
}

func (m *model) getHeadSeq() api.Seq { return api.Seq(len(m.trees) - 1) }

// getPathSeq returns the last revision of the entry with id and of its ancestors, or 0.
func (t modelTree) getPathSeq(id api.FileID) (seq api.Seq) {
	for entry, found := t.findEntry(id, ""); found; entry, found = t.findEntry(0, path.Dir(entry.path)) {
		seq = max(seq, entry.revision)
	}
	return seq
}

func (m *model) getPathRevision(target modelEntry) api.Seq {
	for _, tree := range m.trees[target.revision:] {
		other, found := tree.findEntry(0, target.path)
		if found && other.id != target.id && (target.kind == api.KindDirectory || other.kind == api.KindDirectory ||
			m.trees[target.revision].getPathSeq(other.id) == target.revision) {
			return m.trees[m.getHeadSeq()].getPathSeq(target.id)
		}
	}
	return target.revision
}

type modelCommit struct {
	*model
	tree   modelTree
	lastID api.FileID
	// isChangedBeneath holds the IDs of the ancestors of changed entries, and 0 for the root.
	isChangedBeneath map[api.FileID]bool
}

func (m *model) beginCommit() *modelCommit {
	return &modelCommit{model: m, tree: maps.Clone(m.trees[m.getHeadSeq()]), lastID: m.lastID, isChangedBeneath: map[api.FileID]bool{}}
}

func (c *modelCommit) finishCommit() {
	for key, entry := range c.tree {
		if c.isChangedBeneath[entry.id] {
			entry.subtreeSeq = c.getHeadSeq() + 1
			c.tree[key] = entry
		}
	}
	c.trees, c.model.lastID = append(c.trees, c.tree), c.lastID
}

// applyCommit returns the code of the refusal, or "".
func (m *model) applyCommit(operations []api.Operation) api.Code {
	commit := m.beginCommit()
	for _, operation := range operations {
		if code := commit.applyOperation(operation); code != "" {
			return code
		}
	}
	if len(commit.isChangedBeneath) > 0 {
		commit.finishCommit()
	}
	return ""
}

// listOccupants returns the entries that have been at filePath, newest first.
func (m *model) listOccupants(filePath string) (occupants []modelEntry) {
	for _, tree := range slices.Backward(m.trees) {
		if file, found := tree.findEntry(0, filePath); found {
			occupants = append(occupants, file)
		}
	}
	return occupants
}

func (m *model) applyPurge(filePath string) api.Code {
	occupants := m.listOccupants(filePath)
	if len(occupants) == 0 {
		return api.CodeNotFound
	}
	last := occupants[0]
	current, exists := m.trees[m.getHeadSeq()].findEntry(last.id, "")
	isAmbiguous := slices.ContainsFunc(occupants, func(other modelEntry) bool {
		return other.id != last.id && other.kind != api.KindDirectory && !m.isPurged[other.id]
	})
	if isMoved := exists && api.FoldName(current.path) != api.FoldName(filePath); isAmbiguous || isMoved && last.kind != api.KindDirectory {
		return api.CodeInvalidState
	}
	return m.applyPurgeByID(last)
}

func (m *model) applyPurgeByID(file modelEntry) api.Code {
	commit := m.beginCommit()
	switch current, exists := commit.tree.findEntry(file.id, ""); {
	case file.kind == api.KindDirectory:
		return api.CodeInvalidRequest
	case m.isPurged[file.id]:
		return ""
	case exists:
		commit.markAncestors(current.path)
		commit.tree.removeSubtree(current.path)
	}
	m.isPurged[file.id] = true
	commit.finishCommit()
	return ""
}

func (c *modelCommit) markAncestors(entryPath string) {
	for entryPath != "." {
		entryPath = path.Dir(entryPath)
		c.isChangedBeneath[c.tree[api.FoldName(entryPath)].id] = true
	}
}

func (c *modelCommit) storeEntry(entry modelEntry) {
	if entry.id == 0 {
		c.lastID++
		entry.id = c.lastID
	}
	entry.revision = c.getHeadSeq() + 1
	c.tree[api.FoldName(entry.path)] = entry
	c.markAncestors(entry.path)
}

// createParents returns entryPath with the stored spelling of its directories, or "" if one is a file.
func (c *modelCommit) createParents(entryPath string) string {
	directory, name := path.Split(entryPath)
	if directory == "" {
		return name
	}
	parent, exists := c.tree.findEntry(0, path.Clean(directory))
	if !exists {
		if parent = (modelEntry{path: c.createParents(path.Clean(directory)), kind: api.KindDirectory}); parent.path == "" {
			return ""
		}
		c.storeEntry(parent)
	}
	if parent.kind != api.KindDirectory {
		return ""
	}
	return parent.path + "/" + name
}

func (c *modelCommit) isBaseCurrent(operation api.Operation, target modelEntry, exists bool) bool {
	requiresTarget := operation.Op == api.OpMove || operation.Op == api.OpDelete
	if !exists {
		return operation.BaseRevision == 0 && !requiresTarget && (operation.FileID == 0 || operation.Op == api.OpRestore)
	}
	previous, _ := c.trees[c.getHeadSeq()].findEntry(target.id, "")
	if operation.FileID == 0 && previous.id != 0 {
		previous.revision = c.getPathRevision(previous)
	}
	switch {
	case operation.BaseRevision == 0 && operation.FileID == 0 && !requiresTarget:
		return false
	case target.kind != api.KindDirectory:
		return operation.BaseRevision == previous.revision
	case operation.Op == api.OpDelete && target.subtreeSeq > operation.BaseRevision:
		return false
	}
	return previous.revision <= operation.BaseRevision && operation.BaseRevision <= c.getHeadSeq()
}

func (c *modelCommit) applyOperation(operation api.Operation) api.Code {
	target, exists := c.tree.findEntry(operation.FileID, operation.Path)
	if operation.Op == api.OpMkdir && target.kind == api.KindDirectory {
		return ""
	}
	if !c.isBaseCurrent(operation, target, exists) {
		return api.CodeConflict
	}
	state := modelEntry{kind: api.KindFile, path: operation.Path}
	switch operation.Op {
	case api.OpDelete:
		c.markAncestors(target.path)
		c.tree.removeSubtree(target.path)
		return ""
	case api.OpMove:
		return c.applyMove(target, operation.Destination)
	case api.OpMkdir:
		state.kind = api.KindDirectory
	case api.OpPut:
		for _, claim := range operation.Blocks {
			state.blocks = append(state.blocks, claim.Ref)
		}
	case api.OpCopy, api.OpRestore:
		source, code := c.findSource(operation, target)
		if code != "" || (target.kind == api.KindDirectory && source.kind == api.KindDirectory) {
			return code
		}
		state.kind, state.blocks = source.kind, source.blocks
		if operation.Op == api.OpRestore && !exists {
			if _, isMoved := c.tree.findEntry(source.id, ""); isMoved {
				return api.CodeConflict
			}
			state.id, state.path = source.id, c.getUndeletedPath(operation, source)
		}
	}
	return c.writeState(target, exists, state)
}

func (c *modelCommit) writeState(target modelEntry, exists bool, state modelEntry) api.Code {
	if exists {
		state.id, state.path = target.id, target.path
	} else {
		state.path = c.createParents(state.path)
	}
	if _, isOccupied := c.tree.findEntry(0, state.path); state.path == "" || (isOccupied && target.kind != state.kind) {
		return api.CodeConflict
	}
	c.storeEntry(state)
	return ""
}

func (c *modelCommit) findSource(operation api.Operation, target modelEntry) (modelEntry, api.Code) {
	tree := c.tree
	if operation.SourceRevision != 0 {
		tree = c.trees[operation.SourceRevision]
	}
	source, found := tree.findEntry(0, operation.Source)
	if operation.Op == api.OpRestore {
		if source, found = tree.findEntry(cmp.Or(target.id, operation.FileID), ""); !found {
			source, found = tree.findEntry(operation.FileID, operation.Path)
		}
	}
	switch {
	case !found:
		return source, api.CodeNotFound
	case c.isPurged[source.id]:
		return source, api.CodePurged
	case operation.Op == api.OpCopy && source.kind == api.KindDirectory:
		return source, api.CodeInvalidRequest
	}
	return source, ""
}

func (c *modelCommit) getUndeletedPath(operation api.Operation, source modelEntry) string {
	if operation.FileID == 0 {
		return operation.Path
	}
	formerParent, _ := c.trees[operation.SourceRevision].findEntry(0, path.Dir(source.path))
	if parent, exists := c.tree.findEntry(formerParent.id, ""); exists {
		return parent.path + "/" + path.Base(source.path)
	}
	return source.path
}

func (c *modelCommit) applyMove(target modelEntry, destination string) api.Code {
	destination = c.createParents(destination)
	occupant, isOccupied := c.tree.findEntry(0, destination)
	if destination == "" || strings.HasPrefix(destination, target.path+"/") || (isOccupied && occupant.id != target.id) {
		return api.CodeConflict
	}
	if destination == target.path {
		return ""
	}
	c.markAncestors(target.path)
	c.tree.moveDescendants(target.path, destination)
	target.path = destination
	c.storeEntry(target)
	for key := path.Dir(api.FoldName(destination)); key != "."; key = path.Dir(key) {
		ancestor := c.tree[key]
		ancestor.subtreeSeq = max(ancestor.subtreeSeq, target.subtreeSeq)
		c.tree[key] = ancestor
	}
	return ""
}
