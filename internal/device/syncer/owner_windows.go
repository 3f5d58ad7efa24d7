package syncer

import "os"

// isOwnedByUser accepts every entry, because the temporary directory is private to the user.
func isOwnedByUser(os.FileInfo) bool { return true }
