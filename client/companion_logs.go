package client

import (
	"context"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
)

// rangeReader is the part of *Client that ConfirmCompanion uses.
type rangeReader interface {
	ReadRange(ctx context.Context, namespace api.NamespaceID, file api.FileInfo, buffer []byte, offset int64) error
}

// ConfirmCompanion reports whether the sibling with name, a result of companions.ListCompanionNames, belongs to its primary file.
// The name of a log needs the header of a database or of a log in one of the versions, which may be zero values.
func ConfirmCompanion(ctx context.Context, reader rangeReader, namespace api.NamespaceID, name string, primaryVersions, siblingVersions []api.FileInfo) (bool, error) {
	if !strings.HasPrefix(name, companions.GetPrimaryName(name)) {
		return true, nil // A part of a shapefile.
	}
	return api.ConfirmDatabaseLog(name, primaryVersions, siblingVersions, func(version api.FileInfo) ([]byte, error) {
		header := make([]byte, min(version.Size, api.DatabaseHeaderSize))
		return header, reader.ReadRange(ctx, namespace, version, header, 0)
	})
}
