package shard

import (
	"context"
	"errors"
	"slices"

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
	// ParentPath is the stored spelling of the parent's path.
	ParentPath string
	// File and State are nil if the path is unoccupied.
	File  *api.FileInfo
	State *WebDAVState
	// AncestorLeases holds the leases of the parent, and the recursive ones above it.
	AncestorLeases []*Lease
	// IsSeen reports that the device has written or acknowledged the content of File, or of everything beneath it.
	// It is false for a large directory, unless IsSample is set.
	IsSeen bool
	// IsSample reports that IsSeen covers only the first entries of the directory.
	IsSample bool
	// Displaced is the last entry at an unoccupied path, if the device has removed it and it is a directory or an unseen file.
	Displaced *api.FileInfo
	// Moved is the current state of Displaced, or nil if that is deleted.
	Moved *api.FileInfo
}

// DescribePath sets IsSeen and Displaced for scope.Device, if that is not empty. An empty path is the root directory.
func (c *Client) DescribePath(ctx context.Context, scope Scope, path string) (PathDescription, error) {
	return c.queryPath(ctx, scope, path, &journalpb.WebDAVQuery{Device: scope.Device, OmitsRestoration: true})
}

// DescribePackage is DescribePath that judges a large directory by its first entries, in breadth-first order.
func (c *Client) DescribePackage(ctx context.Context, scope Scope, path string) (PathDescription, error) {
	return c.queryPath(ctx, scope, path, &journalpb.WebDAVQuery{Device: scope.Device, IsSampled: true, OmitsRestoration: true})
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
		ParentPath: compact.GetParentPath(), IsSeen: compact.GetIsSeen(), IsSample: compact.GetIsSample(),
		Displaced: decodeFile(compact.GetDisplacedEntry()), Moved: decodeFile(compact.GetMovedEntry()),
	}
	if description.File != nil {
		description.State, err = getOnlyElement(compact.States, err)
	}
	return description, err
}

// ReadWebDAVStates returns the states of a prefix of files, which is not empty unless files is.
func (c *Client) ReadWebDAVStates(ctx context.Context, scope Scope, files []api.FileInfo) ([]*WebDAVState, error) {
	answer, err := c.queryFiles(ctx, scope, files, "")
	return answer.GetStates(), err
}

// SelectUnseenFiles returns those of files whose current content scope.Device has neither written nor acknowledged.
func (c *Client) SelectUnseenFiles(ctx context.Context, scope Scope, files []api.FileInfo) ([]api.FileInfo, error) {
	if len(files) == 0 {
		return nil, nil
	}
	answer, err := c.queryFiles(ctx, scope, files, scope.Device)
	return slices.DeleteFunc(slices.Clone(files), func(file api.FileInfo) bool { return slices.Contains(answer.GetSeenFileIds(), uint64(file.FileID)) }), err
}

func (c *Client) queryFiles(ctx context.Context, scope Scope, files []api.FileInfo, device string) (*journalpb.WebDAVAnswer, error) {
	fileIDs := convertAll(files, func(file api.FileInfo) uint64 { return uint64(file.FileID) })
	answer, err := c.queryNamespace(ctx, scope, &journalpb.Query{Type: journalpb.Query_DESCRIBE_WEBDAV, Webdav: &journalpb.WebDAVQuery{FileIds: fileIDs, Device: device}})
	return answer.GetWebdav(), err
}

// UpdateWebDAVState needs the role of an editor. It gives api.CodeConflict if the entry or the named lease does not exist.
func (c *Client) UpdateWebDAVState(ctx context.Context, scope Scope, update *WebDAVCommand) error {
	command := scope.newCommand("")
	command.Action = &journalpb.Command_Webdav{Webdav: update}
	_, err := c.executeInNamespace(ctx, command)
	return err
}
