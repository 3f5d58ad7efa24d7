package api

// DatabaseHeaderSize is the number of bytes that HasDatabaseSignature needs.
const DatabaseHeaderSize = 16

// DatabaseLogSuffixes turn the name of a SQLite or DuckDB database into those of its logs.
var DatabaseLogSuffixes = [...]string{"-wal", "-journal", ".wal"}

// HasDatabaseSignature reports whether header starts a SQLite or DuckDB database.
func HasDatabaseSignature(header []byte) bool {
	return len(header) >= DatabaseHeaderSize && (string(header[:DatabaseHeaderSize]) == "SQLite format 3\x00" || string(header[8:12]) == "DUCK")
}
