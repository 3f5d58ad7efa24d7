package names

import (
	"path"
	"regexp"
	"strings"
)

// StateDirectory is the directory, in the root of a synced directory, that holds the client's state.
const StateDirectory = ".tessera"

// BindingName is the file in StateDirectory that makes a directory a synced one.
const BindingName = "binding.json"

// IsSystemMetadata reports whether name is a file that a file manager or SQLite creates and can create again.
func IsSystemMetadata(name string) bool {
	return name == ".DS_Store" || isSharedMemoryIndex(name) ||
		strings.EqualFold(name, "Thumbs.db") || strings.EqualFold(name, "desktop.ini")
}

// IsDeviceLocal reports whether name is meaningful only on the device that has it, and is never synced.
func IsDeviceLocal(name string) bool {
	return strings.EqualFold(name, StateDirectory) || IsSystemMetadata(name) || isEditorLockFile(name) ||
		strings.HasPrefix(name, appleDoublePrefix) || strings.HasPrefix(name, ".") && unlinkedOpenFile.MatchString(name)
}

// unlinkedOpenFile matches the names under which libfuse and NFS keep a deleted file until it is closed.
var unlinkedOpenFile = regexp.MustCompile(`^\.(fuse_hidden|nfs)[0-9a-f]{16,}$`)

func isEditorLockFile(name string) bool {
	switch path.Ext(name) {
	case ".swp", ".swo", ".swx", ".swpx":
		return strings.HasPrefix(name, ".")
	case ".idlk":
		return strings.HasPrefix(name, "~")
	}
	return strings.HasPrefix(name, "~$") || strings.HasPrefix(name, ".#") || strings.HasPrefix(name, ".~lock.") && strings.HasSuffix(name, "#") ||
		strings.HasSuffix(name, affinityLockSuffix)
}
