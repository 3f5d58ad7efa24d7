package api

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// Seq is a position in a namespace's journal: 1, 2, 3 and so on, without gaps.
// A file's revision is the Seq of the last commit that touched it.
type Seq uint64

// NamespaceID identifies a namespace. Its text form is 16 hexadecimal digits.
type NamespaceID uint64

// DeriveHomeNamespaceID returns the ID of the home namespace of user.
func DeriveHomeNamespaceID(user string) NamespaceID {
	digest := sha256.Sum256([]byte("home:" + user))
	return NamespaceID(binary.BigEndian.Uint64(digest[:]))
}

// ParseNamespaceID decodes the text form of a namespace ID.
func ParseNamespaceID(text string) (NamespaceID, error) {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != 16 {
		return 0, fmt.Errorf("namespace ID %q is not 16 hexadecimal digits", text)
	}
	return NamespaceID(value), nil
}

// String returns the text form of id.
func (id NamespaceID) String() string {
	return hex.EncodeToString(binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(id)))
}

// MarshalText implements encoding.TextMarshaler.
func (id NamespaceID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *NamespaceID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseNamespaceID(string(text))
	return err
}

// FileID identifies a file, directory or symlink within its namespace, across
// moves and revisions. Zero means "none". Its text form is a decimal string.
type FileID uint64

// RootID is the ID of the root directory of every namespace.
const RootID FileID = 1

// ParseFileID decodes the text form of a file ID.
func ParseFileID(text string) (FileID, error) {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("file ID %q is not an unsigned decimal integer", text)
	}
	return FileID(value), nil
}

// String returns the text form of id.
func (id FileID) String() string { return strconv.FormatUint(uint64(id), 10) }

// MarshalText implements encoding.TextMarshaler.
func (id FileID) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(id), 10), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *FileID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseFileID(string(text))
	return err
}

// Cursor is the last journal position that a device has received. Its text
// form is NAMESPACE:SEQ or NAMESPACE:SEQ:HISTORY_ID.
type Cursor struct {
	Namespace NamespaceID
	Seq       Seq
	// HistoryID changes when the cluster is restored from a backup or recovered
	// by force. A cursor with another history ID is refused. Empty accepts any.
	HistoryID string
}

// ParseCursor decodes the text form of a cursor.
func ParseCursor(text string) (Cursor, error) {
	namespaceText, remainder, _ := strings.Cut(text, ":")
	seqText, historyID, _ := strings.Cut(remainder, ":")
	seq, err := strconv.ParseUint(seqText, 10, 64)
	if err != nil {
		return Cursor{}, NewProblem(CodeInvalidRequest, "cursor %q does not have the form NAMESPACE:SEQ[:HISTORY_ID]", text)
	}
	namespace, err := ParseNamespaceID(namespaceText)
	if err != nil {
		return Cursor{}, NewProblem(CodeNamespaceNotFound, "%v", err)
	}
	return Cursor{Namespace: namespace, Seq: Seq(seq), HistoryID: historyID}, nil
}

// String returns the text form of c.
func (c Cursor) String() string {
	text := c.Namespace.String() + ":" + strconv.FormatUint(uint64(c.Seq), 10)
	if c.HistoryID != "" {
		text += ":" + c.HistoryID
	}
	return text
}

// CheckHistoryID gives CodeHistoryMismatch if statedID is set and is not currentID.
func CheckHistoryID(statedID, currentID string) error {
	if statedID != "" && statedID != currentID {
		return NewProblem(CodeHistoryMismatch, "history ID is %q, but the cluster's is %q", statedID, currentID)
	}
	return nil
}
