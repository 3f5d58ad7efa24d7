package archive

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/api"
)

// replaceUnsafeCharacters returns a name that no system reads as several components, a parent directory or a drive.
// api.ValidateName has already excluded slashes, "." and "..".
func replaceUnsafeCharacters(name string, isTopLevel bool) string {
	name = strings.ReplaceAll(name, `\`, "_")
	if isTopLevel && len(name) > 1 && name[1] == ':' {
		name = name[:1] + "_" + name[2:]
	}
	if strings.Trim(name, ". ") == "" { // Windows drops trailing spaces, so ".. " is "..".
		name = "_" + name[min(len(name), 1):]
	}
	return name
}

func getSafeName(entry Entry) string {
	directory, name := path.Split(entry.Name)
	return replaceUnsafeCharacters(name, directory == "")
}

// SanitizeNames renames the entries that an extractor could write outside its destination, and keeps all names
// distinct under api.FoldName. Each directory precedes its descendants in entries.
func SanitizeNames(entries []Entry) {
	if !slices.ContainsFunc(entries, func(entry Entry) bool { return getSafeName(entry) != path.Base(entry.Name) }) {
		return
	}
	type siblingKey struct {
		parentID   api.FileID
		foldedName string
	}
	isTaken, directoryPrefixes := make(map[siblingKey]bool, len(entries)), map[api.FileID]string{}
	for _, entry := range entries {
		isTaken[siblingKey{entry.ParentID, api.FoldName(path.Base(entry.Name))}] = true
	}
	for index, entry := range entries {
		name := getSafeName(entry)
		if name != path.Base(entry.Name) {
			for isTaken[siblingKey{entry.ParentID, api.FoldName(name)}] {
				name = fmt.Sprint(entry.FileID, "_", name)
			}
			isTaken[siblingKey{entry.ParentID, api.FoldName(name)}] = true
		}
		if entries[index].Name = directoryPrefixes[entry.ParentID] + name; entry.Kind == api.KindDirectory {
			directoryPrefixes[entry.FileID] = entries[index].Name + "/"
		}
	}
}
