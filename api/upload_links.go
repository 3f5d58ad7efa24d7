package api

import (
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/tessera-drive/tessera/block"
)

// Limits of the labels, passwords and uploads of share links.
const (
	MaxLinkLabelBytes       = 100 // Also of a sender's name.
	MinLinkPasswordLength   = 8   // In characters.
	MaxLinkPasswordBytes    = 1024
	DefaultUploadLimitBytes = 100_000_000_000
	MaxUploadLimitBytes     = 1 << 50
	MaxFilesPerUploadLink   = 100_000
	MaxFileSetIDBytes       = 32
)

// HeaderLinkKey holds LinkKey.Key on a request through a link that has a password. A browser sends a cookie instead.
const HeaderLinkKey = "Tessera-Link-Key"

// UnlockLinkRequest is the body of POST /v1/shared/{token}/unlock.
type UnlockLinkRequest struct {
	Password string `json:"password"`
}

// LinkKey proves the password of one link for as long as the link works.
type LinkKey struct {
	Key string `json:"key"`
}

// UploadLinkInfo is what an upload link reveals to its holder.
type UploadLinkInfo struct {
	ID         string    `json:"id"`
	Label      string    `json:"label,omitempty"`
	ExpiresAt  time.Time `json:"expires_at"`
	LimitBytes int64     `json:"limit_bytes"`
	// BlockSize is the size into which a client cuts a file.
	BlockSize int `json:"block_size"`
}

// LinkUploadCheck is the body of POST /v1/shared/{token}/upload.
type LinkUploadCheck struct {
	Name   string `json:"name"`
	Sender string `json:"sender,omitempty"`
	Size   int64  `json:"size"`
	// FileSet is as in LinkCommitRequest.
	FileSet string `json:"file_set,omitempty"`
}

// LinkPage is the reply to POST /v1/shared/{token}/pages.
type LinkPage struct {
	// Page is opaque. It names the page and proves that the link has staged it.
	Page string `json:"page"`
}

// LinkCommitRequest is the body of POST /v1/shared/{token}/commits. At most one of Blocks and Pages is set.
type LinkCommitRequest struct {
	Name string `json:"name"`
	// Sender is the unverified name that members see.
	Sender string `json:"sender,omitempty"`
	// FileSet is an ID that files share if they are valid only together, as a database and its log are.
	// A file gets a name that makes it the companion of another only if both have the same ID, which is not empty.
	FileSet string       `json:"file_set,omitempty"`
	Blocks  []BlockClaim `json:"blocks,omitempty"`
	Pages   []string     `json:"pages,omitempty"`
}

// MaxLinkUploadBytes is the size of the largest file that has blocks of blockSize.
func MaxLinkUploadBytes(blockSize int) int64 {
	return int64(blockSize) * block.PageLength * MaxPagesPerFile
}

// LinkOrigin identifies the upload link through which a revision arrived. It is stored as the revision's device ID.
type LinkOrigin struct {
	LinkID, FileSet, Label, Sender string
}

// IsInSameFileSet reports whether o and other have the same link and the same FileSet, which is not empty.
func (o LinkOrigin) IsInSameFileSet(other LinkOrigin) bool {
	return o.FileSet != "" && o.FileSet == other.FileSet && o.LinkID == other.LinkID
}

// ValidateFileSetID accepts up to MaxFileSetIDBytes ASCII letters, digits and hyphens. An error is a *Problem.
func ValidateFileSetID(id string) error {
	isInvalid := func(character rune) bool {
		return character >= utf8.RuneSelf || !unicode.IsLetter(character) && !unicode.IsDigit(character) && character != '-'
	}
	if len(id) > MaxFileSetIDBytes || strings.ContainsFunc(id, isInvalid) {
		return NewProblem(CodeInvalidRequest, "file_set is %.64q, expected at most %d ASCII letters, digits and hyphens", id, MaxFileSetIDBytes)
	}
	return nil
}

const linkDevicePrefix = "link:"

// FormatDevice returns "link:ID:LABEL:SENDER", with "%25" and "%3A" for the percent signs and colons of the label.
// With a FileSet, "/FILE_SET" follows the ID.
func (o LinkOrigin) FormatDevice() string {
	return linkDevicePrefix + strings.TrimSuffix(o.LinkID+"/"+o.FileSet, "/") + ":" + strings.NewReplacer("%", "%25", ":", "%3A").Replace(o.Label) + ":" + o.Sender
}

// ParseLinkOrigin is the inverse of LinkOrigin.FormatDevice. isLink is false for the ID of a device.
func ParseLinkOrigin(device string) (origin LinkOrigin, isLink bool) {
	fields := strings.SplitN(device, ":", 4)
	if len(fields) != 4 || !strings.HasPrefix(device, linkDevicePrefix) {
		return origin, false
	}
	linkID, fileSet, _ := strings.Cut(fields[1], "/")
	return LinkOrigin{LinkID: linkID, FileSet: fileSet, Label: strings.NewReplacer("%25", "%", "%3A", ":").Replace(fields[2]), Sender: fields[3]}, true
}

// isUnsafeInText selects the characters that could hide or reorder the text around them.
func isUnsafeInText(character rune) bool {
	return unicode.In(character, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// ValidateLinkText returns a Problem unless text, the value of the field called fieldName, is a valid label or sender.
func ValidateLinkText(fieldName, text string) error {
	if len(text) > MaxLinkLabelBytes {
		return NewProblem(CodeInvalidRequest, "%s has %d bytes, the limit is %d", fieldName, len(text), MaxLinkLabelBytes)
	}
	if !utf8.ValidString(text) || strings.ContainsFunc(text, isUnsafeInText) {
		return NewProblem(CodeInvalidRequest, "%s %q has a control character or invalid UTF-8", fieldName, text)
	}
	return nil
}

// ValidateUploadName is ValidateName for a file from an upload link. Programs act on hidden files such as .tesseraignore.
func ValidateUploadName(name string) error {
	if err := ValidateName(name); err != nil {
		return err
	}
	if strings.HasPrefix(name, ".") || strings.Contains(name, `\`) || strings.ContainsFunc(name, isUnsafeInText) {
		return NewProblem(CodeInvalidPath, "name %q starts with a dot, or contains a backslash or a control character", name)
	}
	return nil
}
