package api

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
