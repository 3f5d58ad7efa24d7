package companions

// IsPackageExtension reports whether a directory with extension, in lower case, is one document, whose files are valid only together.
func IsPackageExtension(extension string) bool {
	switch extension {
	case ".fcpbundle", ".fcpxmld", ".imovielibrary", ".logicx", ".band", ".photoslibrary", ".cocatalog", ".lrlibrary", ".lrcat-data",
		".key", ".pages", ".numbers", ".rtfd", ".scriv", ".sparsebundle", ".xcodeproj", ".app", ".git", ".hg", ".svn", ".jj", ".bzr":
		return true
	}
	return false
}
