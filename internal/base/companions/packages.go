package companions

import (
	"path"
	"strings"
)

// IsPackageExtension reports whether a directory with extension, in lower case, is one document, whose files are valid only together.
func IsPackageExtension(extension string) bool {
	switch extension {
	case ".fcpbundle", ".fcpxmld", ".imovielibrary", ".logicx", ".band", ".photoslibrary", ".cocatalog", ".lrlibrary", ".lrcat-data",
		".key", ".pages", ".numbers", ".rtfd", ".scriv", ".sparsebundle", ".xcodeproj", ".app", ".git", ".hg", ".svn", ".jj", ".bzr":
		return true
	}
	return false
}

// GetDocumentPath returns the path of the outermost package that is or contains the entry at entryPath. Outside
// a package, it returns the path of the primary file of a file, and "" for a directory.
func GetDocumentPath(entryPath string, isDirectory bool) string {
	components := strings.Split(entryPath, "/")
	for index, name := range components {
		if (isDirectory || index < len(components)-1) && IsPackageExtension(strings.ToLower(path.Ext(name))) {
			return strings.Join(components[:index+1], "/")
		}
	}
	if isDirectory {
		return ""
	}
	return GetPrimaryPath(entryPath)
}
