package shard

import (
	"context"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// UploadLink is the right of an upload link; see Scope.UploadLink.
type UploadLink = journalpb.UploadLink

// minChargedBlockBytes is the charge for a shorter block, which covers its index entries and record headers.
const minChargedBlockBytes = 512

// CheckLinkUpload returns the refusal that a file of fileSize would get from scope.UploadLink. It charges nothing.
func (c *Client) CheckLinkUpload(ctx context.Context, scope Scope, fileSize int64) error {
	command := scope.newCommand("")
	command.IdempotencyId, command.Action = nil, &journalpb.Command_ChargeUpload{ChargeUpload: &journalpb.ChargeUpload{FileSize: fileSize}}
	_, err := c.executeInNamespace(ctx, command)
	return err
}

// ChargeLinkBlocks must succeed before a gateway stores blocks for scope.UploadLink.
// The same list is charged once, because its repetition stores nothing more.
func (c *Client) ChargeLinkBlocks(ctx context.Context, scope Scope, blocks block.List) error {
	charge := &journalpb.ChargeUpload{FileSize: blocks.Size()}
	for _, ref := range blocks {
		charge.ReceivedBytes += max(int64(ref.Size), minChargedBlockBytes)
	}
	scope.Device = "charge:" + scope.UploadLink.Id // No commit has this device, so the keys of clients are distinct.
	command := scope.newCommand(blocks.PageHash().String())
	command.Action = &journalpb.Command_ChargeUpload{ChargeUpload: charge}
	_, err := c.executeInNamespace(ctx, command)
	return err
}
