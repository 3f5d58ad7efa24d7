package names

import (
	"path"
	"strings"
	"unicode/utf8"
)

// StateDirectory is the directory, in the root of a synced directory, that holds the client's state.
const StateDirectory = ".tessera"

// IsSystemMetadata reports whether name is a file that a file manager creates and can create again.
func IsSystemMetadata(name string) bool {
	return name == ".DS_Store" || strings.HasPrefix(name, "._") ||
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
	return strings.HasPrefix(name, "~$") || strings.HasPrefix(name, ".~lock.") && strings.HasSuffix(name, "#")
}

// ListLockNames returns the names of the sibling files by which applications mark the document name as open.
func ListLockNames(name string) []string {
	lockNames := []string{"~$" + name, ".~lock." + name + "#", "." + name + ".swp"}
	// Word replaces up to two leading characters of a long name.
	remainder := name
	for range 2 {
		_, size := utf8.DecodeRuneInString(remainder)
		remainder = remainder[size:]
		lockNames = append(lockNames, "~$"+remainder)
	}
	// Without an extension, NAME.lock is usually a dependency list, as in Gemfile.lock.
	stem, extension := splitExtension(name)
	if extension != "" {
		lockNames = append(lockNames, name+".lock", name+".lck")
	}
	if extension == ".prproj" {
		lockNames = append(lockNames, stem+".prlock")
	}
	return lockNames
}

// GetLockMatcher returns a predicate for the lock files of a document whose
// lock name has a random part (InDesign), or nil for any other document.
func GetLockMatcher(name string) func(siblingName string) bool {
	stem, extension := splitExtension(strings.ToLower(name))
	if extension != ".indd" {
		return nil
	}
	return func(siblingName string) bool {
		fields := strings.Split(strings.ToLower(siblingName), "~")
		return len(fields) >= 3 && fields[0] == "" && path.Ext(siblingName) == ".idlk" && strings.HasPrefix(stem, fields[1])
	}
}

// IsPackage reports whether a directory called name is one document, whose files are valid only together.
func IsPackage(name string) bool {
	switch strings.ToLower(path.Ext(name)) {
	case ".fcpbundle", ".fcpxmld", ".imovielibrary", ".logicx", ".band", ".photoslibrary", ".cocatalog",
		".key", ".pages", ".numbers", ".rtfd", ".scriv", ".sparsebundle", ".xcodeproj", ".app":
		return true
	}
	return false
}
