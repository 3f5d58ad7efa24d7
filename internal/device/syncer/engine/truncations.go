package engine

import (
	"bytes"
	"context"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// If an unread revision has only removed the end of a file, a stale save starts with its bytes, just as an append does.

// maxBaseSearchLength bounds the revisions in which the base of each append is sought.
const maxBaseSearchLength = 100

// checkTruncation takes a save with a new inode that isPureAppend may have accepted. It returns errStaleSave if the remote content is
// a proper prefix of the base. An emptied file, as after a log rotation, has no content that the save could undo.
func (c *saveChecker) checkTruncation(ctx context.Context, node *tree.Node) error {
	if !isRewritten(node) || findDocument(node) != node || !hasUnreadRevision(node) || node.Remote.Size == 0 || c.isDerivedCompanion(node) {
		return nil
	}
	history, err := c.config.Server.ListPage(ctx, c.config.Namespace, client.History, client.Query{FileID: node.FileID, Limit: maxBaseSearchLength})
	for _, revision := range history.Files {
		if revision.Size > node.Remote.Size && !revision.ContentID.IsZero() && readbase.Pin(revision.ContentID) == node.Base {
			if isPrefix, err := c.sharesPrefix(ctx, node, revision, node.Remote.Size); err != nil || !isPrefix {
				return err
			}
			return c.discardBase(node)
		}
	}
	return err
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
