package syncer

import (
	"path"
	"strings"
)

// findRelativePath implements engine.Config.FindRelativePath. It is lexical, because another device has chosen target.
func (d Directory) findRelativePath(target string) (relativePath string, isInside bool) {
	for _, rootPath := range [...]string{d.Path, d.GivenPath} {
		if relativePath, isInside = strings.CutPrefix(path.Clean(target)+"/", rootPath+"/"); isInside && rootPath != "" {
			return path.Clean(relativePath), true
		}
	}
	return "", false
}
