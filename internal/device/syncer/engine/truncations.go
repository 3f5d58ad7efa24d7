package engine

import (
	"bytes"
	"context"
	"errors"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// If an unread revision has only removed the end of a file, a stale save starts with its bytes, just as an append does.

// maxBaseSearchLength bounds the revisions in which the base of each append is sought.
const maxBaseSearchLength = 100

// maxComparedLineLength bounds the bytes that restoresRemovedLine reads at each end of a range.
const maxComparedLineLength = 4096

// maxRetainedLength bounds the bytes that it reads at the end of the remote content.
const maxRetainedLength = 64 << 10

// checkTruncation precedes checkFileSave, which accepts an append. It returns errStaleSave if the remote content is a proper prefix of the base,
// and the save has a new inode or restores a removed line. An emptied file, as after a log rotation, has no content that the save could undo.
func (c *saveChecker) checkTruncation(ctx context.Context, node *tree.Node, hasNewInode bool) error {
	if !isRewritten(node) || findDocument(node) != node || !hasUnreadRevision(node) || node.Remote.Size == 0 || node.Local.Size <= node.Remote.Size || c.isDerivedCompanion(node) {
		return nil
	}
	history, err := c.config.Server.ListPage(ctx, c.config.Namespace, client.History, client.Query{FileID: node.FileID, Limit: maxBaseSearchLength})
	for _, revision := range history.Files {
		if revision.Size > node.Remote.Size && !revision.ContentID.IsZero() && readbase.Pin(revision.ContentID) == node.Base {
			if isPrefix, err := c.sharesPrefix(ctx, node, revision, node.Remote.Size); err != nil || !isPrefix {
				return err
			}
			if !hasNewInode {
				if isRestored, err := c.restoresRemovedLine(ctx, node, revision); err != nil || !isRestored {
					return err
				}
			}
			return c.discardBase(node)
		}
	}
	return err
}

// restoresRemovedLine compares what base and the local file node have beyond the remote content. It reports whether
// their first or their last lines are equal. An edit of base keeps one of them, unless it changes both.
func (c *saveChecker) restoresRemovedLine(ctx context.Context, node *tree.Node, base api.FileInfo) (bool, error) {
	refs, err := c.config.Server.GetBlockList(ctx, c.config.Namespace, base)
	if err != nil {
		return false, err
	}
	file, err := c.openLocalFile(node)
	if err != nil {
		return false, err
	}
	defer file.Close()
	retained := make([]byte, min(maxRetainedLength, node.Remote.Size))
	if _, err := file.ReadAt(retained, node.Remote.Size-int64(len(retained))); err != nil {
		return false, err
	}
	removed, err := readOuterLines(node.Remote.Size, base.Size, retained, func(data []byte, offset int64) (int, error) {
		return len(data), c.fetchRange(ctx, refs, data, offset)
	})
	if err != nil {
		return false, err
	}
	added, err := readOuterLines(node.Remote.Size, node.Local.Size, retained, file.ReadAt)
	return removed.first != "" && removed.first == added.first || removed.last != "" && removed.last == added.last, err
}

// outerLines are the first and the last line of a range, apart from blank lines and those that the retained content has too, such as delimiters.
type outerLines struct{ first, last string }

func readOuterLines(startOffset, endOffset int64, retained []byte, readAt func(data []byte, offset int64) (int, error)) (lines outerLines, _ error) {
	isOmitted := map[string]bool{"": true}
	for line := range strings.Lines(string(retained)) {
		isOmitted[strings.TrimSpace(line)] = true
	}
	length := max(0, min(maxComparedLineLength, endOffset-startOffset))
	head, tail := make([]byte, length), make([]byte, length)
	_, headErr := readAt(head, startOffset)
	_, tailErr := readAt(tail, endOffset-length)
	for line := range strings.Lines(string(head)) {
		if line = strings.TrimSpace(line); lines.first == "" && !isOmitted[line] {
			lines.first = line
		}
	}
	for line := range strings.Lines(string(tail)) {
		if line = strings.TrimSpace(line); !isOmitted[line] {
			lines.last = line
		}
	}
	return lines, errors.Join(headErr, tailErr)
}

// fetchRange fills data with the bytes at offset of the content refs.
func (c *saveChecker) fetchRange(ctx context.Context, refs block.List, data []byte, offset int64) error {
	for index := 0; index < len(refs) && len(data) > 0; index++ {
		size := int64(refs[index].Size)
		if offset >= size {
			offset -= size
			continue
		}
		if err := c.config.Server.FetchBlocks(ctx, c.config.Namespace, refs[index:index+1], func(_ int, fetched []byte) error {
			copy(data, fetched[offset:])
			return nil
		}); err != nil {
			return err
		}
		data, offset = data[min(int64(len(data)), size-offset):], 0
	}
	return nil
}

// sharesPrefix reports whether the first length bytes of the local file node are those of revision. It fetches at most one block.
func (c *saveChecker) sharesPrefix(ctx context.Context, node *tree.Node, revision api.FileInfo, length int64) (isEqual bool, _ error) {
	refs, err := c.config.Server.GetBlockList(ctx, c.config.Namespace, revision)
	if err != nil {
		return false, err
	}
	file, err := c.openLocalFile(node)
	if err != nil {
		return false, err
	}
	defer file.Close()
	for index, offset := 0, int64(0); offset < length && index < len(refs); index++ {
		data := make([]byte, min(int64(refs[index].Size), length-offset))
		byteCount, _ := file.ReadAt(data, offset) // A short read is a difference.
		if len(data) < int(refs[index].Size) {
			err := c.config.Server.FetchBlocks(ctx, c.config.Namespace, refs[index:index+1], func(_ int, fetched []byte) error {
				isEqual = byteCount == len(data) && bytes.HasPrefix(fetched, data)
				return nil
			})
			return isEqual, err
		}
		if offset += int64(len(data)); block.Sum(data[:byteCount]) != refs[index].Hash {
			return false, nil
		}
	}
	return true, nil
}
