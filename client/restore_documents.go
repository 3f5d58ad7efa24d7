package client

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
)

// maxDocumentChangeCount is the number of changes above which a package cannot be restored in one commit.
const maxDocumentChangeCount = api.MaxOperationsPerCommit

// getDocumentPath returns the folded path of the package or primary file to which the change belongs. It is empty for a change that is committed by itself.
func (c RestoreChange) getDocumentPath() string {
	if c.isInOversizedPackage {
		return ""
	}
	return api.FoldName(companions.GetDocumentPath(c.Path, c.Kind == api.KindDirectory))
}

// documentChanges is what one commit does to one document, or one change of a directory or of a package that exceeds a commit.
type documentChanges []RestoreChange

func (d documentChanges) hasAction(action RestoreAction) bool {
	return slices.ContainsFunc(d, func(change RestoreChange) bool { return change.Action == action })
}

// openDocument may get further changes as long as the paths have prefix.
type openDocument struct {
	path, prefix string
	changes      documentChanges
	isOversized  bool
	// hasOtherAction means that a change is no undeletion.
	hasOtherAction bool
}

// documentGrouper turns changes in the order of the tree into documentChanges, in bounded memory.
// The members of a document need not be adjacent, but their paths have a common prefix.
type documentGrouper struct {
	visit func(documentChanges) error
	open  []*openDocument
}

func (g *documentGrouper) addChange(change RestoreChange) error {
	foldedPath, documentPath := api.FoldName(change.Path), change.getDocumentPath()
	if err := g.closeDocuments(func(document *openDocument) bool { return !strings.HasPrefix(foldedPath, document.prefix) }); err != nil {
		return err
	}
	if documentPath == "" {
		if err := g.releaseDeletion(foldedPath); err != nil {
			return err
		}
		return g.visit(documentChanges{change})
	}
	index := slices.IndexFunc(g.open, func(document *openDocument) bool { return document.path == documentPath })
	if index < 0 {
		prefix := documentPath
		for _, name := range companions.ListCompanionNames(path.Base(documentPath)) {
			for !strings.HasPrefix(path.Join(path.Dir(documentPath), name), prefix) {
				prefix = prefix[:len(prefix)-1]
			}
		}
		index, g.open = len(g.open), append(g.open, &openDocument{path: documentPath, prefix: prefix})
	}
	document := g.open[index]
	document.changes = append(document.changes, change)
	document.hasOtherAction = document.hasOtherAction || change.Action != RestoreUndelete
	document.isOversized = document.isOversized || len(document.changes) > maxDocumentChangeCount
	for ; document.isOversized && len(document.changes) > 0; document.changes = document.changes[1:] {
		document.changes[0].isInOversizedPackage = true
		if err := g.visit(document.changes[:1]); err != nil {
			return err
		}
	}
	return nil
}

// releaseDeletion visits the waiting deletion at foldedPath, if there is one, because a directory takes that path next.
func (g *documentGrouper) releaseDeletion(foldedPath string) error {
	for _, document := range g.open {
		if last := len(document.changes) - 1; last >= 0 && document.changes[last].Action == RestoreDelete && api.FoldName(document.changes[last].Path) == foldedPath {
			deletion := document.changes[last]
			document.changes = document.changes[:last]
			return g.visit(documentChanges{deletion})
		}
	}
	return nil
}

// closeDocuments visits the documents for which isComplete is true. Their deletions come first, so that a moved member gets its file ID back.
func (g *documentGrouper) closeDocuments(isComplete func(*openDocument) bool) (err error) {
	getRank := func(change RestoreChange) int {
		if change.Action == RestoreDelete {
			return 0
		}
		return 1
	}
	g.open = slices.DeleteFunc(g.open, func(document *openDocument) bool {
		if err != nil || !isComplete(document) {
			return false
		}
		if len(document.changes) > 0 {
			slices.SortStableFunc(document.changes, func(left, right RestoreChange) int { return cmp.Compare(getRank(left), getRank(right)) })
			err = g.visit(document.changes)
		}
		return true
	})
	return err
}

// hasOnlyUndeletions is false while a further undeletion could decide how an open deletion or reversion is visited.
func (g *documentGrouper) hasOnlyUndeletions() bool {
	return !slices.ContainsFunc(g.open, func(document *openDocument) bool { return document.hasOtherAction })
}

// finish follows the last change.
func (g *documentGrouper) finish() error {
	return g.closeDocuments(func(*openDocument) bool { return true })
}

// findDocument returns the range of changes that belongs to the same document as the change at index.
func findDocument(changes []RestoreChange, index int) (start, end int) {
	documentPath := changes[index].getDocumentPath()
	for start = index; documentPath != "" && start > 0 && changes[start-1].getDocumentPath() == documentPath; {
		start--
	}
	for end = index + 1; documentPath != "" && end < len(changes) && changes[end].getDocumentPath() == documentPath; {
		end++
	}
	return start, end
}

// findBatchEnd returns the length, near preferredLength and above 0, of a prefix of changes that divides no document.
func findBatchEnd(changes []RestoreChange, preferredLength int) int {
	if preferredLength >= len(changes) {
		return len(changes)
	}
	start, end := findDocument(changes, preferredLength)
	return cmp.Or(start, end)
}
