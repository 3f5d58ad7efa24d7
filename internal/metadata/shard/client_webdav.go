package shard

import (
	"context"
	"errors"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

type (
	// Lease is a WebDAV write lock. One without a token stands for a lock that another interface has taken.
	Lease = journalpb.Lease
	// Property is a dead property of WebDAV.
	Property = journalpb.Property
	// WebDAVState holds the leases and properties of an entry.
	WebDAVState = journalpb.WebDAVState
	// WebDAVCommand changes a WebDAVState.
	WebDAVCommand = journalpb.WebDAVCommand
)

// PathDescription is what a WebDAV request needs to know about one path, as of Seq.
type PathDescription struct {
	Seq api.Seq
	// ParentID is 0 unless the parent of the path is a directory.
	ParentID api.FileID
	// File and State are nil if the path is unoccupied.
	File  *api.FileInfo
	State *WebDAVState
	// AncestorLeases holds the leases of the parent, and the recursive ones above it.
	AncestorLeases []*Lease
	// IsSeen reports that the device has written or acknowledged the content of File, or of everything beneath it.
	IsSeen bool
	// Displaced is the former occupant of the path as of DisplacedSeq, if the device has removed it without having seen it.
	Displaced    *api.FileInfo
	DisplacedSeq api.Seq
	// Moved is the current state of Displaced, or nil if that is deleted.
	Moved *api.FileInfo
	// Predecessor takes the role of Displaced if another file, which the device has not seen, has the path now.
	Predecessor *api.FileInfo
	// HasFormerOccupant and Displaced are set only if the path has no file or symlink.
	HasFormerOccupant bool
	// ChangedBackupOf is the name from which the device renamed File, if that is occupied again and another device has written File since.
	ChangedBackupOf string
}

// DescribePath sets IsSeen and Displaced for scope.Device, if that is not empty. An empty path is the root directory.
func (c *Client) DescribePath(ctx context.Context, scope Scope, path string) (PathDescription, error) {
	return c.queryPath(ctx, scope, path, &journalpb.WebDAVQuery{Device: scope.Device})
}

// DescribePackage is DescribePath that judges a large directory by its first entries, in breadth-first order.
func (c *Client) DescribePackage(ctx context.Context, scope Scope, path string) (PathDescription, error) {
	return c.queryPath(ctx, scope, path, &journalpb.WebDAVQuery{Device: scope.Device, IsSampled: true})
}

func (c *Client) queryPath(ctx context.Context, scope Scope, path string, query *journalpb.WebDAVQuery) (PathDescription, error) {
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_DESCRIBE_WEBDAV, Path: path, Webdav: query})
	if err != nil {
		return PathDescription{}, err
	}
	decodeFile := func(encoded []byte) *api.FileInfo {
		if len(encoded) == 0 {
			return nil
		}
		file, decodeError := wire.DecodeFile(encoded)
		err = errors.Join(err, decodeError)
		return &file
	}
	compact := answer.Webdav
	description := PathDescription{
		Seq: api.Seq(answer.Seq), ParentID: api.FileID(compact.GetParentId()), File: decodeFile(compact.GetEntry()), AncestorLeases: compact.GetAncestorLeases(),
		IsSeen: compact.GetIsSeen(), Displaced: decodeFile(compact.GetDisplacedEntry()), DisplacedSeq: api.Seq(compact.GetDisplacedSeq()), Moved: decodeFile(compact.GetMovedEntry()),
		HasFormerOccupant: compact.GetHasFormerOccupant(), ChangedBackupOf: compact.GetChangedBackupOf(),
	}
	if file := description.File; file != nil && file.Kind != api.KindDirectory {
		if displaced := description.Displaced; displaced != nil && displaced.FileID != file.FileID {
			description.Predecessor = displaced
		}
		description.Displaced, description.Moved, description.HasFormerOccupant = nil, nil, false
	}
	if description.File != nil {
		description.State, err = getOnlyElement(compact.States, err)
	}
	return description, err
}

// ReadWebDAVStates returns the states of a prefix of files, which is not empty unless files is.
func (c *Client) ReadWebDAVStates(ctx context.Context, scope Scope, files []api.FileInfo) ([]*WebDAVState, error) {
	fileIDs := convertAll(files, func(file api.FileInfo) uint64 { return uint64(file.FileID) })
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_DESCRIBE_WEBDAV, Webdav: &journalpb.WebDAVQuery{FileIds: fileIDs}})
	return answer.GetWebdav().GetStates(), err
}

// UpdateWebDAVState needs the role of an editor. It gives api.CodeConflict if the entry or the named lease does not exist.
func (c *Client) UpdateWebDAVState(ctx context.Context, scope Scope, update *WebDAVCommand) error {
	command := scope.newCommand("")
	command.Action = &journalpb.Command_Webdav{Webdav: update}
	_, err := c.executeInNamespace(ctx, command)
	return err
}
