package powerloss

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

const sectorSize = 512

type unsyncedWrite struct {
	record
	logOffset int64
	oldData   []byte
}

// readUnsyncedWrites returns the unsynced writes by inode, oldest first, and
// the size of the log without a truncated last record.
func readUnsyncedWrites(logPath string) (writes map[uint64][]unsyncedWrite, logSize int64, err error) {
	log, err := os.ReadFile(logPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	}
	writes = map[uint64][]unsyncedWrite{}
	for headerSize := int64(binary.Size(record{})); logSize+headerSize <= int64(len(log)); {
		write := unsyncedWrite{logOffset: logSize}
		if _, err := binary.Decode(log[logSize:], binary.LittleEndian, &write.record); err != nil {
			return nil, 0, err
		}
		end := logSize + headerSize + write.OldDataSize
		if end > int64(len(log)) {
			break
		}
		write.oldData, logSize = log[logSize+headerSize:end], end
		if write.SyncedBefore < 0 {
			writes[write.Inode] = append(writes[write.Inode], write)
		} else {
			writes[write.Inode] = slices.DeleteFunc(writes[write.Inode],
				func(earlier unsyncedWrite) bool { return earlier.logOffset < write.SyncedBefore })
		}
	}
	return writes, logSize, nil
}

// RevertUnsyncedWrites reverts the unsynced writes to files under directory and
// removes the log. The writing process must have exited. The oldest such write
// of each file is torn: retainedFraction of it persists, in whole sectors.
func RevertUnsyncedWrites(directory, logPath string, retainedFraction float64) error {
	writes, _, err := readUnsyncedWrites(logPath)
	if err != nil {
		return err
	}
	err = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() || len(writes[getInode(info)]) == 0 {
			return err
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(revertFile(file, info.Size(), writes[getInode(info)], retainedFraction), file.Close())
	})
	return errors.Join(err, os.Remove(logPath))
}

func revertFile(file *os.File, fileSize int64, writes []unsyncedWrite, retainedFraction float64) error {
	for index, write := range slices.Backward(writes) {
		retainedSize, revertedFileSize := int64(0), write.OldFileSize
		if index == 0 {
			retainedSize = int64(retainedFraction*float64(write.Size)) / sectorSize * sectorSize
		}
		if retainedSize > 0 {
			revertedFileSize = max(revertedFileSize, write.Offset+retainedSize)
		}
		oldData := make([]byte, write.Size)
		copy(oldData, write.oldData)
		if _, err := file.WriteAt(oldData[retainedSize:], write.Offset+retainedSize); err != nil {
			return err
		}
		fileSize = min(fileSize, revertedFileSize)
	}
	return file.Truncate(fileSize)
}
