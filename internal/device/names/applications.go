package names

import (
	"path"
	"strings"
)

// StateDirectory is the directory, in the root of a synced directory, that holds the client's state.
const StateDirectory = ".tessera"

// IsSystemMetadata reports whether name is a file that a file manager or SQLite creates and can create again.
func IsSystemMetadata(name string) bool {
	return name == ".DS_Store" || strings.HasPrefix(name, "._") || isSharedMemoryIndex(name) ||
		strings.EqualFold(name, "Thumbs.db") || strings.EqualFold(name, "desktop.ini")
}

// IsDeviceLocal reports whether name is meaningful only on the device that has it, and is never synced.
func IsDeviceLocal(name string) bool {
	return strings.EqualFold(name, StateDirectory) || IsSystemMetadata(name) || isEditorLockFile(name)
}

func isEditorLockFile(name string) bool {
	switch path.Ext(name) {
	case ".swp", ".swo", ".swx", ".swpx":
		return strings.HasPrefix(name, ".")
	case ".idlk":
		return strings.HasPrefix(name, "~")
	}
	return strings.HasPrefix(name, "~$") || strings.HasPrefix(name, ".#") || strings.HasPrefix(name, ".~lock.") && strings.HasSuffix(name, "#")
}
