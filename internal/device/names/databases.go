package names

import (
	"encoding/binary"
	"strings"

	"github.com/tessera-drive/tessera/api"
)

// SharedMemorySuffix ends the name of the index of a SQLite write-ahead log.
const SharedMemorySuffix = "-shm"

// sharedMemoryVersion starts that index, in the byte order of the machine.
const sharedMemoryVersion = 3007000

// IsDatabaseLog reports whether name may be the log or rollback journal of a database.
func IsDatabaseLog(name string) bool {
	return strings.HasSuffix(name, "-wal") || strings.HasSuffix(name, "-journal") || strings.HasSuffix(name, ".wal")
}

// DatabaseHeader is the start of a file.
type DatabaseHeader [api.DatabaseHeaderSize]byte

// HasDatabaseSignature reports whether header starts a SQLite or DuckDB database.
func HasDatabaseSignature(header DatabaseHeader) bool {
	return api.HasDatabaseSignature(header[:])
}

// HasSharedMemorySignature reports whether header starts the index of a SQLite write-ahead log.
func HasSharedMemorySignature(header DatabaseHeader) bool {
	return binary.NativeEndian.Uint32(header[:]) == sharedMemoryVersion
}
