package api

import (
	"encoding/binary"
	"slices"
	"strings"
)

// DatabaseHeaderSize is the number of bytes that HasDatabaseSignature needs.
const DatabaseHeaderSize = 16

// DatabaseLogSuffixes turn the name of a SQLite or DuckDB database into those of its logs.
var DatabaseLogSuffixes = [...]string{"-wal", "-journal", DuckDBLogSuffix}

// DuckDBLogSuffix is the only one of DatabaseLogSuffixes that belongs to DuckDB.
const DuckDBLogSuffix = ".wal"

// HasDatabaseSignature reports whether header starts a SQLite or DuckDB database.
func HasDatabaseSignature(header []byte) bool {
	return len(header) >= DatabaseHeaderSize && string(header[:DatabaseHeaderSize]) == "SQLite format 3\x00" || HasDuckDBSignature(header)
}

// HasDuckDBSignature reports whether header has DuckDB's magic bytes and a small little-endian version, which no text has.
func HasDuckDBSignature(header []byte) bool {
	return len(header) >= DatabaseHeaderSize && string(header[8:12]) == "DUCK" && header[14] == 0 && header[15] == 0
}

// sqliteLogMagicNumbers start a write-ahead log, with either byte order of its checksums, and a rollback journal. Encrypted databases have them too.
var sqliteLogMagicNumbers = []uint32{0x377f0682, 0x377f0683, 0xd9d505f9}

// ConfirmDatabaseLog reports whether the sibling called logName belongs to a database. That needs the header of a database or
// of a log in one of the versions, which may be zero values. readHeader returns up to DatabaseHeaderSize bytes of a file.
func ConfirmDatabaseLog(logName string, databaseVersions, logVersions []FileInfo, readHeader func(FileInfo) ([]byte, error)) (bool, error) {
	for index, version := range slices.Concat(databaseVersions, logVersions) {
		if version.Kind != KindFile || version.Size < 4 {
			continue
		}
		switch header, err := readHeader(version); {
		case slices.Contains([]Code{CodeBlockLost, CodeNotFound, CodePurged}, GetCode(err)):
		case err != nil:
			return false, err
		case index < len(databaseVersions) && mayStartDatabase(header, logName),
			index >= len(databaseVersions) && slices.Contains(sqliteLogMagicNumbers, binary.BigEndian.Uint32(header)):
			return true, nil
		}
	}
	return false, nil
}

// mayStartDatabase accepts any binary header for DuckDB's suffix, which other engines use too.
func mayStartDatabase(header []byte, logName string) bool {
	return HasDatabaseSignature(header) || strings.HasSuffix(logName, DuckDBLogSuffix) && slices.Contains(header, 0)
}
