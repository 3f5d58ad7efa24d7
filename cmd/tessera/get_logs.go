package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

// checkLocalLogs fails if a database log beside localPath is none of logs. A program would apply it to the downloaded database.
func checkLocalLogs(ctx context.Context, source remote, logs []client.DatabaseLog, database api.FileInfo, localPath string) error {
	for _, suffix := range api.DatabaseLogSuffixes {
		logPath := localPath + suffix
		info, err := os.Stat(logPath)
		if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
			continue
		}
		var isForeign bool
		if index := slices.IndexFunc(logs, func(log client.DatabaseLog) bool { return log.Suffix == suffix }); index >= 0 {
			list, err := source.sdk.GetBlockList(ctx, source.namespace.ID, logs[index].FileInfo)
			if err != nil {
				return err
			}
			isForeign = !hasLocalContent(ctx, logPath, list)
		} else if isForeign, err = confirmLocalLog(ctx, source, database, logPath, info.Size()); err != nil {
			return err
		}
		if isForeign {
			return fmt.Errorf("%s is the log of another version of the database; close its application, move it away and repeat the command", logPath)
		}
	}
	return nil
}

// confirmLocalLog is api.ConfirmDatabaseLog for a remote database and a local log.
func confirmLocalLog(ctx context.Context, source remote, database api.FileInfo, logPath string, logSize int64) (bool, error) {
	log := api.FileInfo{FileState: api.FileState{Kind: api.KindFile, Size: logSize}}
	return api.ConfirmDatabaseLog(filepath.Base(logPath), []api.FileInfo{database}, []api.FileInfo{log}, func(version api.FileInfo) ([]byte, error) {
		header := make([]byte, min(version.Size, api.DatabaseHeaderSize))
		if version.FileID != 0 {
			return header, source.sdk.ReadRange(ctx, source.namespace.ID, version, header, 0)
		}
		file, err := os.Open(logPath)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		_, err = io.ReadFull(file, header)
		return header, err
	})
}
