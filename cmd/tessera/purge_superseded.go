package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

// supersededVersion is one element of the versions of the JSON report.
type supersededVersion struct {
	Path string `json:"path"`
	api.Version
	Size int64 `json:"size"`
}

// purgeSuperseded prints each version at once, so that memory does not grow with their number.
func purgeSuperseded(ctx context.Context, target remote, purge client.SupersededPurge) error {
	output := bufio.NewWriter(os.Stdout)
	var versionCount, byteCount int64
	if isJSONOutput {
		fmt.Fprint(output, `{"versions": [`)
	}
	err := target.sdk.PurgeSuperseded(ctx, target.namespace.ID, purge, func(file api.FileInfo) {
		versionCount, byteCount = versionCount+1, byteCount+file.Size
		if !isJSONOutput {
			writeRow(output, fmt.Sprintf("%s revision %d", file.Path, file.Revision), file.Time, formatByteCount(file.Size))
			return
		}
		if versionCount > 1 {
			fmt.Fprint(output, ",")
		}
		encoded, _ := json.Marshal(supersededVersion{file.Path, api.Version{FileID: file.FileID, Revision: file.Revision}, file.Size}) // Strings and integers always encode.
		fmt.Fprintf(output, "\n  %s", encoded)
	})
	switch {
	case isJSONOutput:
		fmt.Fprintf(output, "\n], \"version_count\": %d, \"size\": %d, \"dry_run\": %t, \"complete\": %t}\n", versionCount, byteCount, purge.IsDryRun, err == nil)
	case err != nil && versionCount == 0:
	case purge.IsDryRun:
		fmt.Fprintf(output, "Would purge %d versions, which would free at most %s.\n", versionCount, formatByteCount(byteCount))
	default:
		fmt.Fprintf(output, "Purged %d versions, which frees at most %s.\n", versionCount, formatByteCount(byteCount))
	}
	return errors.Join(err, output.Flush())
}
