package thumbnail

import (
	"bytes"
	"encoding/binary"
)

// exifPrefix precedes the EXIF data of a JPEG, and of some WebP files.
const exifPrefix = "Exif\x00\x00"

// readOrientation returns the EXIF orientation, or 1 if it is absent or malformed, as image viewers do.
// It reads only the first directory and follows no pointer, so its time is linear in len(encoded).
func readOrientation(encoded []byte, format string) int {
	switch format {
	case "jpeg":
		return readTIFFOrientation(findJPEGExif(encoded))
	case "png":
		return readTIFFOrientation(findPNGExif(encoded))
	case "webp":
		return readTIFFOrientation(bytes.TrimPrefix(findWebPExif(encoded), []byte(exifPrefix)))
	case "tiff":
		return readTIFFOrientation(encoded)
	default:
		return 1
	}
}

// skipBytes returns nil if data has fewer than count bytes.
func skipBytes(data []byte, count int64) []byte {
	if count > int64(len(data)) {
		return nil
	}
	return data[count:]
}

// The next three functions return the bytes from the start of the EXIF data to the end of the file, or nil.

func findJPEGExif(encoded []byte) []byte {
	const fillByte, startOfScan, application1 = 0xff, 0xda, 0xe1
	for segment := skipBytes(encoded, 2); len(segment) >= 4 && segment[1] != startOfScan; {
		if segment[0] != fillByte || segment[1] == fillByte || segment[1] == 0 {
			segment = segment[1:]
		} else if exif, isExif := bytes.CutPrefix(segment[4:], []byte(exifPrefix)); isExif && segment[1] == application1 {
			return exif
		} else {
			segment = skipBytes(segment, 2+int64(binary.BigEndian.Uint16(segment[2:])))
		}
	}
	return nil
}

func findPNGExif(encoded []byte) []byte {
	const signatureSize, headerSize, checksumSize = 8, 8, 4
	for chunk := skipBytes(encoded, signatureSize); len(chunk) >= headerSize; {
		if string(chunk[4:headerSize]) == "eXIf" {
			return chunk[headerSize:]
		}
		chunk = skipBytes(chunk, headerSize+int64(binary.BigEndian.Uint32(chunk))+checksumSize)
	}
	return nil
}

func findWebPExif(encoded []byte) []byte {
	const signatureSize, headerSize = 12, 8
	for chunk := skipBytes(encoded, signatureSize); len(chunk) >= headerSize; {
		if string(chunk[:4]) == "EXIF" {
			return chunk[headerSize:]
		}
		length := int64(binary.LittleEndian.Uint32(chunk[4:]))
		chunk = skipBytes(chunk, headerSize+length+length%2)
	}
	return nil
}

// readTIFFOrientation reads a TIFF file or EXIF data, which have the same structure.
func readTIFFOrientation(data []byte) int {
	const headerSize, fieldSize, orientationTag, shortType = 8, 12, 0x0112, 3
	if len(data) < headerSize {
		return 1
	}
	var order binary.ByteOrder = binary.BigEndian
	if data[0] == 'I' {
		order = binary.LittleEndian
	}
	directory := skipBytes(data, int64(order.Uint32(data[4:])))
	if len(directory) < 2 {
		return 1
	}
	fields := directory[2:]
	for index := range min(int(order.Uint16(directory)), len(fields)/fieldSize) {
		field := fields[index*fieldSize:]
		if value := order.Uint16(field[8:]); order.Uint16(field) == orientationTag && order.Uint16(field[2:]) == shortType && 1 <= value && value <= 8 {
			return int(value)
		}
	}
	return 1
}
