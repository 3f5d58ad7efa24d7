package main

import (
	"context"
	"os"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/client"
)

// hasMatchingLog reports whether a database log beside target equals the one beside localPath, and so belongs to that file.
func hasMatchingLog(ctx context.Context, target remote, localPath string) (bool, error) {
	for _, suffix := range api.DatabaseLogSuffixes {
		if _, err := os.Stat(localPath + suffix); err != nil || api.ValidatePath(target.path+suffix) != nil {
			continue
		}
		log, err := target.sdk.Stat(ctx, target.namespace.ID, client.Query{Path: target.path + suffix})
		if code := api.GetCode(err); code == api.CodeNotFound || code == api.CodePurged || err == nil && log.Kind != api.KindFile {
			continue
		} else if err != nil {
			return false, err
		}
		list, err := target.sdk.GetBlockList(ctx, target.namespace.ID, log)
		if err != nil || hasLocalContent(ctx, localPath+suffix, list) {
			return err == nil, err
		}
	}
	return false, nil
}

func hasLocalContent(ctx context.Context, localPath string, list block.List) bool {
	if info, err := os.Stat(localPath); err != nil || !info.Mode().IsRegular() || info.Size() != list.Size() {
		return false
	}
	file, err := os.Open(localPath)
	if err != nil {
		return false
	}
	defer file.Close()
	isMatch, _ := list.Matches(ctx, file) // An unreadable file does not match.
	return isMatch
}
