package client

import (
	"context"
	"iter"
	"path"
	"strings"

	"github.com/tessera-drive/tessera/api"
)

// treeCursor reads one listing of a subtree, which is depth first and in the order of folded names.
type treeCursor struct {
	readNext func() (api.FileInfo, error, bool)
	close    func()
	// head is the next entry. It is zero if none has been read, or none remains.
	head api.FileInfo
	// isExhausted is set once no entry remains.
	isExhausted bool
}

// openTree returns a cursor over the entries beneath root as of seq. There are none unless root is a directory.
func (c *Client) openTree(ctx context.Context, namespace api.NamespaceID, root api.FileInfo, seq api.Seq) *treeCursor {
	entries := c.List(ctx, namespace, Tree, Query{Path: root.Path, Seq: seq, Limit: api.MaxListLimit})
	if root.Kind != api.KindDirectory {
		entries = func(func(api.FileInfo, error) bool) {}
	}
	cursor := &treeCursor{isExhausted: root.Kind != api.KindDirectory}
	cursor.readNext, cursor.close = iter.Pull2(entries)
	return cursor
}

// peekChild returns the next child of directory, or the zero value. It skips the unread descendants of earlier children.
func (c *treeCursor) peekChild(directory api.FileInfo) (child api.FileInfo, err error) {
	for directory.Kind == api.KindDirectory {
		if c.head.FileID == 0 {
			if c.head, err, _ = c.readNext(); c.head.FileID == 0 {
				c.isExhausted = true
				break
			}
		}
		if c.head.ParentID == directory.FileID {
			return c.head, nil
		}
		if directory.FileID != api.RootID && !strings.HasPrefix(c.head.Path, directory.Path+"/") {
			break
		}
		c.head = api.FileInfo{}
	}
	return api.FileInfo{}, err
}

// treePair compares two subtrees with one listing of each, in memory that does not grow with their size.
type treePair struct{ source, target *treeCursor }

func (p treePair) close() {
	p.source.close()
	p.target.close()
}

// forEachChild calls visit for each name in either directory, with the zero value for the side that lacks it.
// The directories are the roots, or the arguments of the current call of visit.
func (p treePair) forEachChild(sourceDirectory, targetDirectory api.FileInfo, visit func(source, target api.FileInfo) error) error {
	for {
		source, err := p.source.peekChild(sourceDirectory)
		if err != nil {
			return err
		}
		target, err := p.target.peekChild(targetDirectory)
		if err != nil || source.FileID == 0 && target.FileID == 0 {
			return err
		}
		if source.FileID != 0 && target.FileID != 0 {
			if order := strings.Compare(api.FoldName(path.Base(source.Path)), api.FoldName(path.Base(target.Path))); order < 0 {
				target = api.FileInfo{}
			} else if order > 0 {
				source = api.FileInfo{}
			}
		}
		if source.FileID != 0 {
			p.source.head = api.FileInfo{}
		}
		if target.FileID != 0 {
			p.target.head = api.FileInfo{}
		}
		if err := visit(source, target); err != nil {
			return err
		}
	}
}
