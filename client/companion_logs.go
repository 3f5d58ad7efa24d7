package client

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/companions"
)

// sqliteLogMagicNumbers start a write-ahead log, with either byte order of its checksums, and a rollback journal. Encrypted databases have them too.
var sqliteLogMagicNumbers = []uint32{0x377f0682, 0x377f0683, 0xd9d505f9}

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
	for index, version := range slices.Concat(primaryVersions, siblingVersions) {
		if version.Kind != api.KindFile || version.Size < 4 {
			continue
		}
		header := make([]byte, min(version.Size, api.DatabaseHeaderSize))
		switch err := reader.ReadRange(ctx, namespace, version, header, 0); {
		case slices.Contains([]api.Code{api.CodeBlockLost, api.CodeNotFound, api.CodePurged}, api.GetCode(err)):
		case err != nil:
			return false, err
		case index < len(primaryVersions) && mayStartDatabase(header, name),
			index >= len(primaryVersions) && slices.Contains(sqliteLogMagicNumbers, binary.BigEndian.Uint32(header)):
			return true, nil
		}
	}
	return false, nil
}

// mayStartDatabase accepts any binary header for DuckDB's suffix, which other engines use too.
func mayStartDatabase(header []byte, logName string) bool {
	return api.HasDatabaseSignature(header) || strings.HasSuffix(logName, api.DuckDBLogSuffix) && slices.Contains(header, 0)
}
