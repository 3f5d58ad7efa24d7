package wire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
)

// An encoded announcement has big-endian integers, and no upload token:
//
//	| parent ID (8) | upload ID length (1) | path length (2) | block count (2) | upload ID | path | blocks |
//
// Each block is its offset (8) and its packed reference.
const (
	announcementHeaderSize = 13
	announcedBlockSize     = 8 + block.PackedRefSize
)

var errTruncatedAnnouncement = errors.New("announcement is truncated")

// AppendAnnouncement appends the encoding of a valid announcement.
func AppendAnnouncement(buffer []byte, announcement api.Announcement) []byte {
	buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(announcement.ParentID)), byte(len(announcement.UploadID)))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(announcement.Path)))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(len(announcement.Blocks)))
	buffer = append(append(buffer, announcement.UploadID...), announcement.Path...)
	for _, announced := range announcement.Blocks {
		buffer = announced.AppendPacked(binary.BigEndian.AppendUint64(buffer, uint64(announced.Offset)))
	}
	return buffer
}

// ParseAnnouncements decodes and validates the concatenated results of AppendAnnouncement.
func ParseAnnouncements(data []byte) (announcements []api.Announcement, err error) {
	for len(data) > 0 {
		if len(data) < announcementHeaderSize {
			return nil, errTruncatedAnnouncement
		}
		parsed := api.Announcement{ParentID: api.FileID(binary.BigEndian.Uint64(data))}
		idLength, pathLength, blockCount := int(data[8]), int(binary.BigEndian.Uint16(data[9:])), int(binary.BigEndian.Uint16(data[11:]))
		if data = data[announcementHeaderSize:]; len(data) < idLength+pathLength+blockCount*announcedBlockSize {
			return nil, errTruncatedAnnouncement
		}
		parsed.UploadID, parsed.Path, data = string(data[:idLength]), string(data[idLength:idLength+pathLength]), data[idLength+pathLength:]
		for range blockCount {
			announced := api.AnnouncedBlock{BlockClaim: api.BlockClaim{Ref: block.UnpackRef(data[8:])}, Offset: int64(binary.BigEndian.Uint64(data))}
			parsed.Blocks, data = append(parsed.Blocks, announced), data[announcedBlockSize:]
		}
		if err := parsed.Validate(); err != nil {
			return nil, fmt.Errorf("announcement %d: %w", len(announcements), err)
		}
		announcements = append(announcements, parsed)
	}
	return announcements, nil
}
