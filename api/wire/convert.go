package wire

import (
	"fmt"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

var zeroTimeUnix = time.Time{}.Unix()

// EncodeTime returns the mtime_seconds and mtime_nanos of a Change.
func EncodeTime(value time.Time) (seconds int64, nanos uint32) {
	return value.Unix() - zeroTimeUnix, uint32(value.Nanosecond())
}

// DecodeTime is the inverse of EncodeTime.
func DecodeTime(seconds int64, nanos uint32) time.Time {
	return time.Unix(seconds+zeroTimeUnix, int64(nanos)).UTC()
}

// NewChange converts change to its compact form.
func NewChange(change *api.Change) *Change {
	compact := &Change{
		Op:         string(change.Op),
		FileId:     uint64(change.FileID),
		ParentId:   uint64(change.ParentID),
		Path:       change.Path,
		Kind:       string(change.Kind),
		Size:       change.Size,
		Blocks:     change.Blocks.Pack(),
		ConflictOf: uint64(change.ConflictOf),
		Executable: change.IsExecutable,
		Target:     change.Target,
		OldPath:    change.OldPath,

		SupersededRevision: uint64(change.SupersededRevision),
		SupersededFileId:   uint64(change.SupersededFileID),
		ContentPurged:      change.IsContentPurged,
	}
	if !change.ContentID.IsZero() {
		compact.ContentId = change.ContentID[:]
	}
	compact.MtimeSeconds, compact.MtimeNanos = EncodeTime(change.ModifiedTime)
	return compact
}

// ToAPI converts c to its public form.
func (c *Change) ToAPI() (change api.Change, err error) {
	change = api.Change{
		Op:                 api.ChangeOp(c.Op),
		OldPath:            c.OldPath,
		SupersededRevision: api.Seq(c.SupersededRevision),
		SupersededFileID:   api.FileID(c.SupersededFileId),
		FileState: api.FileState{
			FileID:          api.FileID(c.FileId),
			ParentID:        api.FileID(c.ParentId),
			Path:            c.Path,
			Kind:            api.Kind(c.Kind),
			Size:            c.Size,
			IsContentPurged: c.ContentPurged,
			ConflictOf:      api.FileID(c.ConflictOf),
			Attributes: api.Attributes{
				ModifiedTime: DecodeTime(c.MtimeSeconds, c.MtimeNanos),
				IsExecutable: c.Executable,
				Target:       c.Target,
			},
		},
	}
	copy(change.ContentID[:], c.ContentId)
	if len(c.Blocks) > 0 {
		change.Blocks, err = block.UnpackList(c.Blocks)
	}
	return change, err
}

// EncodeEntry returns the protobuf encoding of entry.
func EncodeEntry(entry *api.JournalEntry) ([]byte, error) {
	compact := JournalEntry{
		Seq:          uint64(entry.Seq),
		User:         entry.User,
		Device:       entry.Device,
		TimeUnixNano: entry.Time.UnixNano(),
		Changes:      make([]*Change, len(entry.Changes)),
	}
	for index := range entry.Changes {
		compact.Changes[index] = NewChange(&entry.Changes[index])
	}
	return compact.MarshalVT()
}

// DecodeEntry is the inverse of EncodeEntry. The result does not alias encoded.
func DecodeEntry(encoded []byte) (entry api.JournalEntry, err error) {
	var compact JournalEntry
	if err := compact.UnmarshalVT(encoded); err != nil {
		return entry, err
	}
	entry = api.JournalEntry{
		Seq:     api.Seq(compact.Seq),
		User:    compact.User,
		Device:  compact.Device,
		Time:    time.Unix(0, compact.TimeUnixNano).UTC(),
		Changes: make([]api.Change, len(compact.Changes)),
	}
	for index, change := range compact.Changes {
		if entry.Changes[index], err = change.ToAPI(); err != nil {
			return entry, err
		}
	}
	return entry, nil
}

// DecodeFile decodes an element of Listing.Files. The result does not alias encoded.
func DecodeFile(encoded []byte) (api.FileInfo, error) {
	entry, err := DecodeEntry(encoded)
	if err != nil {
		return api.FileInfo{}, err
	}
	if len(entry.Changes) != 1 {
		return api.FileInfo{}, fmt.Errorf("listed entry has %d changes, expected 1", len(entry.Changes))
	}
	return api.FileInfo{
		FileState: entry.Changes[0].FileState, Op: entry.Changes[0].Op,
		Revision: entry.Seq, User: entry.User, Device: entry.Device, Time: entry.Time,
	}, nil
}

// ToAPI converts l to its public form, which does not alias l.
func (l *Listing) ToAPI() (listing api.Listing, err error) {
	listing = api.Listing{
		Seq: api.Seq(l.Seq), HistoryID: strings.Clone(l.HistoryId), NextPageToken: strings.Clone(l.NextPageToken),
		Files: make([]api.FileInfo, len(l.Files)),
	}
	for index, encoded := range l.Files {
		if listing.Files[index], err = DecodeFile(encoded); err != nil {
			return api.Listing{}, err
		}
	}
	return listing, nil
}
