package retention

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/device/names"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// Origin says where a displaced file came from, and which bytes it may have without being a change.
// It is stored in the name of the file, so that one rename records both, also on a full disk.
type Origin struct {
	// ContentKeys are those of the replaced version and of its successor. After a crash, either may be at the displaced path.
	ContentKeys [2]uint64 `json:"content_keys"`
	// NodeID is the node whose stored block list may be that of one of the contents.
	NodeID tree.NodeID `json:"node_id"`
	// FileID and ParentID are valid in the history with HistoryKey. ParentID is the nearest directory above the file, or its package, that remains.
	FileID     api.FileID `json:"file_id"`
	ParentID   api.FileID `json:"parent_id"`
	HistoryKey uint32     `json:"history_key"`
	// GroupKey is GetGroupKey of the primary file that this file is or accompanied, or 0 if there is none.
	GroupKey uint32 `json:"group_key"`
}

// MaxNameBytes is the length to which the original name is truncated, so that every encoded name fits api.MaxNameBytes.
const MaxNameBytes = 110

const originFormat = "%x.%x.%x.%x.%x.%x.%x"

// GetContentKey returns the first 64 bits of contentID.
func GetContentKey(contentID block.Hash) uint64 { return binary.BigEndian.Uint64(contentID[:]) }

// GetHistoryKey returns 32 bits of a hash of historyID.
func GetHistoryKey(historyID string) uint32 {
	return uint32(GetContentKey(block.Sum([]byte(historyID))))
}

// GetGroupKey returns a nonzero hash of the name and localfs.Info.Identity of a primary file.
func GetGroupKey(name string, identity uint64) uint32 {
	return max(1, uint32(GetContentKey(block.Sum(binary.BigEndian.AppendUint64([]byte(name), identity)))))
}

// TruncateName shortens name to MaxNameBytes. It keeps the suffix of a companion.
func TruncateName(name string) string {
	primaryName := companions.GetPrimaryName(name)
	if primaryName == name {
		return names.TruncateName(name, MaxNameBytes)
	}
	return companions.RenameCompanion(name, names.TruncateName(primaryName, MaxNameBytes-(len(name)-len(primaryName))))
}

// FormatName returns name with a prefix that encodes o.
func (o Origin) FormatName(name string) string {
	return fmt.Sprintf("@"+originFormat+"@%s", o.ContentKeys[0], o.ContentKeys[1], uint32(o.NodeID), uint64(o.FileID), uint64(o.ParentID), o.HistoryKey, o.GroupKey, name)
}

// ParseName reverses Origin.FormatName. For any other encodedName it returns that, and false.
func ParseName(encodedName string) (origin Origin, name string, hasOrigin bool) {
	fields := strings.SplitN(encodedName, "@", 3)
	if len(fields) < 3 {
		return Origin{}, encodedName, false
	}
	_, err := fmt.Sscanf(fields[1], originFormat, &origin.ContentKeys[0], &origin.ContentKeys[1], &origin.NodeID, &origin.FileID, &origin.ParentID, &origin.HistoryKey, &origin.GroupKey)
	if err != nil || fields[2] == "" || origin.FormatName(fields[2]) != encodedName {
		return Origin{}, encodedName, false
	}
	return origin, fields[2], true
}
