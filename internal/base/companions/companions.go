// Package companions relates the name of a file to those of the sibling files that are valid only with it.
package companions

import (
	"path"
	"strings"
)

// companionRules relate the name of a primary file to those of the sibling files that are valid only with it.
var companionRules = [...]struct{ primarySuffix, companionSuffix string }{
	{"", "-wal"}, {"", "-journal"}, // SQLite
	{"", ".wal"},                                                           // DuckDB
	{".shp", ".shx"}, {".shp", ".dbf"}, {".SHP", ".SHX"}, {".SHP", ".DBF"}, // Shapefile
}

// GetPrimaryName returns the name of the file that a file called name accompanies, or name if there is none.
func GetPrimaryName(name string) string {
	for _, rule := range companionRules {
		if stem, isMatch := strings.CutSuffix(name, rule.companionSuffix); isMatch && stem != "" {
			return stem + rule.primarySuffix
		}
	}
	return name
}

// GetPrimaryPath returns the path of the file that the file at filePath accompanies, or filePath if there is none.
func GetPrimaryPath(filePath string) string {
	directoryPath, name := path.Split(filePath)
	if primaryName := GetPrimaryName(name); primaryName != name {
		return directoryPath + primaryName
	}
	return filePath
}

// ListCompanionNames returns the names of the sibling files that are valid only with the file primaryName.
func ListCompanionNames(primaryName string) (companionNames []string) {
	if GetPrimaryName(primaryName) != primaryName {
		return nil
	}
	for _, rule := range companionRules {
		if stem, isMatch := strings.CutSuffix(primaryName, rule.primarySuffix); isMatch && stem != "" {
			companionNames = append(companionNames, stem+rule.companionSuffix)
		}
	}
	return companionNames
}

// RenameCompanion returns the name that the file companionName needs in order to accompany primaryName.
func RenameCompanion(companionName, primaryName string) string {
	for _, rule := range companionRules {
		if strings.HasSuffix(companionName, rule.companionSuffix) {
			return strings.TrimSuffix(primaryName, rule.primarySuffix) + rule.companionSuffix
		}
	}
	return primaryName
}
