package names

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/base/companions"
)

// isSharedMemoryIndex reports whether name is the index of a SQLite write-ahead log, which SQLite rebuilds.
func isSharedMemoryIndex(name string) bool { return strings.HasSuffix(path.Ext(name), "-shm") }

// IsPackage reports whether a directory called name is one document, whose files are valid only together.
func IsPackage(name string) bool { return companions.IsPackageExtension(getPackageExtension(name)) }

// IsInPackage reports whether the directory at directoryPath is a package or is inside one.
func IsInPackage(directoryPath string) bool {
	return slices.ContainsFunc(strings.Split(directoryPath, "/"), IsPackage)
}

// getPackageExtension drops the label of a name such as ".git (conflict ana laptop 2027-01-08)".
func getPackageExtension(name string) string {
	if strings.HasSuffix(name, ")") {
		name = conflictSuffix.ReplaceAllString(name, "")
	}
	return strings.ToLower(path.Ext(name))
}

// findRepositoryPath returns the part of entryPath beneath the outermost git directory, or "".
func findRepositoryPath(entryPath string) string {
	for hasRemainder := strings.Contains(entryPath, ".git"); hasRemainder; {
		var name string
		if name, entryPath, hasRemainder = strings.Cut(entryPath, "/"); getPackageExtension(name) == ".git" && !isInWorktree(name, entryPath) {
			return entryPath
		}
	}
	return ""
}

// gitSubdirectories has the directories that git and its common extensions keep in a repository; see gitrepository-layout(5).
var gitSubdirectories = []string{"hooks", "info", "lfs", "logs", "modules", "objects", "rebase-apply", "rebase-merge", "refs", "reftable", "rr-cache", "sequencer", "worktrees"}

// gitFilePattern matches the names of the files that git keeps beside those directories, or locks in one, and of their locks.
var gitFilePattern = regexp.MustCompile(`^(HEAD|[A-Z]+(_[A-Z]+)*_(HEAD|MSG|EDITMSG|MERGE|MODE|RR|REF)|BISECT_[A-Z_]+|config(\.worktree)?|description|git-daemon-export-ok|gc\.(pid|log)|` +
	`index|(next-)?index[-.].*[0-9]|sharedindex\.[0-9a-f]+|packed-refs(\.new)?|shallow|stash|maintenance|schedule|sparse-checkout|todo|git-rebase-todo|head)(\.lock)?$`)

// gitLockDirectoryPattern matches the paths beneath a repository at which a lock can have any name.
var gitLockDirectoryPattern = regexp.MustCompile(`(^|/)(refs/[^/]+|reftable|objects/(info|pack))/`)

// isInWorktree reports whether innerPath is in a working tree: NAME.git may be one, or a bare repository into which a user has put one.
func isInWorktree(repositoryName, innerPath string) bool {
	topName, _, isNested := strings.Cut(innerPath, "/")
	switch {
	case strings.HasPrefix(strings.ToLower(repositoryName), ".git"):
		return false
	case !slices.Contains(gitSubdirectories, topName):
		return isNested || !gitFilePattern.MatchString(topName)
	}
	return strings.HasSuffix(innerPath, ".lock") && !gitFilePattern.MatchString(path.Base(innerPath)) && !gitLockDirectoryPattern.MatchString(innerPath)
}

// IsRepositoryLock reports whether entryPath exists only while a git command runs on this device.
func IsRepositoryLock(entryPath string) bool {
	innerPath := findRepositoryPath(entryPath)
	return strings.HasSuffix(innerPath, ".lock") || innerPath == "gc.pid"
}

// IsRepositoryCache reports whether git rewrites entryPath without a change to the history, as in "git status".
// A change to such a file yields to any other change of its repository.
func IsRepositoryCache(entryPath string) bool {
	innerPath := findRepositoryPath(entryPath)
	directory, name := path.Split(innerPath)
	isGitDirectory := directory == "" || strings.HasPrefix(directory, "modules/") || strings.HasPrefix(directory, "worktrees/")
	return isGitDirectory && !strings.Contains(directory, "/refs/") && (name == "index" || name == "FETCH_HEAD")
}

// IsRepositoryInternal reports whether git deletes entryPath in its own maintenance, as in "git gc".
func IsRepositoryInternal(entryPath string) bool {
	innerPath := "/" + findRepositoryPath(entryPath)
	return strings.Contains(innerPath, "/objects/") || strings.Contains(innerPath, "/refs/")
}

// RepositoryNames are the entries that make a directory the working tree of a repository.
var RepositoryNames = [...]string{".git", ".hg", ".svn", ".jj", ".bzr"}

// ReflogDirectory is where git appends a line for each change of a branch.
const ReflogDirectory = "logs"

// IsRewrittenByGit reports whether entryPath is in a git directory, and is neither a reflog, a tag, which has none, nor a file that users edit.
func IsRewrittenByGit(entryPath string) bool {
	innerPath := findRepositoryPath(entryPath)
	topName, _, _ := strings.Cut(innerPath, "/")
	return !slices.Contains([]string{"", ReflogDirectory, "config", "hooks", "packed-refs"}, topName) && innerPath != "info/exclude" &&
		!strings.Contains("/"+innerPath, "/refs/tags/") && !strings.Contains(innerPath, "/"+ReflogDirectory+"/")
}

// IsGitObject reports whether entryPath is in the object store of a repository, which git repacks by itself.
func IsGitObject(entryPath string) bool {
	return strings.Contains("/"+findRepositoryPath(entryPath), "/objects/")
}

// IsPackedRefs reports whether entryPath is the file into which "git gc" moves branches and tags.
func IsPackedRefs(entryPath string) bool { return findRepositoryPath(entryPath) == "packed-refs" }
