package names

import (
	"path"
	"slices"
	"strings"
	"unicode/utf8"
)

// lockExtensions maps the extension of a document to the one that replaces it in the name of its lock file.
var lockExtensions = map[string][]string{".prproj": {".prlock"}, ".avb": {".lck"}, ".dwg": {".dwl", ".dwl2"}, ".accdb": {".laccdb"}}

const affinityLockSuffix = "~lock~"

// ListLockNames returns the names of the sibling files by which applications mark the document name as open.
func ListLockNames(name string) []string {
	lockNames := []string{"~$" + name, ".~lock." + name + "#", "." + strings.TrimPrefix(name, ".") + ".swp", ".#" + name, name + affinityLockSuffix}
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
	for _, lockExtension := range lockExtensions[strings.ToLower(extension)] {
		lockNames = append(lockNames, stem+lockExtension)
	}
	return lockNames
}

// ListLockedNames returns the names of the documents that a synced file called lockName may mark as open.
func ListLockedNames(lockName string) (documentNames []string) {
	stem, extension := splitExtension(lockName)
	if (extension == ".lock" || extension == ".lck") && path.Ext(stem) != "" {
		documentNames = append(documentNames, stem)
	}
	for documentExtension, candidates := range lockExtensions {
		if slices.Contains(candidates, extension) {
			documentNames = append(documentNames, stem+documentExtension)
		}
	}
	return documentNames
}

// maxLockFileSize separates lock files from data with such a name.
const maxLockFileSize = 4096

// IsLockFile reports whether a file with name and size marks a sibling document as open.
func IsLockFile(name string, size int64, hasSibling func(name string) bool) bool {
	return size <= maxLockFileSize && slices.ContainsFunc(ListLockedNames(name), hasSibling)
}

// GetLockMatcher returns a predicate for the lock files of a document whose
// lock name has a random part (InDesign and InCopy), or nil for any other document.
func GetLockMatcher(name string) func(siblingName string) bool {
	stem, extension := splitExtension(strings.ToLower(name))
	if !slices.Contains([]string{".indd", ".indt", ".indb", ".indl", ".icml", ".icma"}, extension) {
		return nil
	}
	return func(siblingName string) bool {
		fields := strings.Split(strings.ToLower(siblingName), "~")
		return len(fields) >= 3 && fields[0] == "" && path.Ext(siblingName) == ".idlk" && strings.HasPrefix(stem, fields[1])
	}
}

// IsDeviceLocalLock reports whether entryPath is a lock file that is not synced. Earlier releases synced some of them.
func IsDeviceLocalLock(entryPath string) bool {
	return isEditorLockFile(path.Base(entryPath)) || IsRepositoryLock(entryPath)
}

// MayBeLock is true for every name that ListLockNames or GetLockMatcher accepts.
func MayBeLock(name string) bool { return isEditorLockFile(name) || len(ListLockedNames(name)) > 0 }
