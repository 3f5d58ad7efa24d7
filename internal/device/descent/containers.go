package descent

import (
	"archive/zip"
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
)

const (
	// maxDecodedSize bounds the time that a content takes to decompress. The result is never held in memory.
	maxDecodedSize = 256 << 20
	// maxZipDirectorySize bounds the memory for the list of an archive's members.
	maxZipDirectorySize = 2 << 20

	zipEndRecordSize     = 22
	maxZipDescriptorSize = 24
)

var (
	gzipSignature   = []byte{0x1f, 0x8b, 0x08}
	zipSignature    = []byte("PK\x03\x04")
	zipEndSignature = []byte("PK\x05\x06")
	// volatileZipFieldIDs are the extra fields for 64-bit sizes, timestamps and owners.
	volatileZipFieldIDs = []uint16{0x0001, 0x000a, 0x000d, 0x5455, 0x5855, 0x7855, 0x7875}

	errNoContainer = errors.New("the content is neither gzip nor zip")
)

// container is a compressed content.
type container struct {
	// decodedSize is what the content declares. decode writes less than twice maxDecodedSize, whatever that is.
	decodedSize int64
	decode      func(output io.Writer) error
}

// sampleContainers samples the decoded contents. isDecoded is false unless all are intact containers within the limits.
func sampleContainers(versions [versionCount]Version) (samples [versionCount][]sample, isDecoded bool) {
	var containers [versionCount]container
	var maxSize int64
	for _, versionIndex := range [...]int{saveIndex, revisionIndex, previousIndex} { // The save is the cheapest to read.
		opened, err := openContainer(versions[versionIndex])
		if err != nil || opened.decodedSize > maxDecodedSize {
			return samples, false
		}
		containers[versionIndex], maxSize = opened, max(maxSize, opened.decodedSize)
	}
	for versionIndex, opened := range containers {
		output := newSampler(maxSize)
		if opened.decode(output) != nil {
			return samples, false
		}
		output.flushSamples()
		samples[versionIndex] = output.samples
	}
	return samples, true
}

func openContainer(version Version) (container, error) {
	source := io.NewSectionReader(version.Source, 0, version.Blocks.Size())
	var signature [4]byte
	switch _, err := source.ReadAt(signature[:], 0); {
	case err != nil:
		return container{}, err
	case bytes.HasPrefix(signature[:], gzipSignature):
		return openGzip(source)
	case bytes.Equal(signature[:], zipSignature):
		return openZip(source)
	}
	return container{}, errNoContainer
}

func openGzip(source *io.SectionReader) (container, error) {
	var trailer [4]byte // The size of the last stream, modulo 2^32.
	_, err := source.ReadAt(trailer[:], source.Size()-int64(len(trailer)))
	return container{max(source.Size(), int64(binary.LittleEndian.Uint32(trailer[:]))), func(output io.Writer) error {
		reader, err := gzip.NewReader(source)
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintf(output, "%q %q\x00", reader.Comment, reader.Extra); err != nil {
			return err
		}
		if count, err := io.Copy(output, io.LimitReader(reader, maxDecodedSize+1)); count <= maxDecodedSize {
			return err
		}
		return ErrTooLarge
	}}, err
}

// limitedSource fails once remainingSize bytes have been requested.
type limitedSource struct {
	source        io.ReaderAt
	remainingSize int64
}

func (s *limitedSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if s.remainingSize -= int64(len(buffer)); s.remainingSize < 0 {
		return 0, ErrTooLarge
	}
	return s.source.ReadAt(buffer, offset)
}

// openZip decodes the names, modes, comments, extra fields and bytes of the members. Their order and timestamps change with each save, and are left out.
func openZip(source *io.SectionReader) (container, error) {
	limited := &limitedSource{source, maxZipDirectorySize}
	archive, err := zip.NewReader(limited, source.Size())
	if err != nil {
		return container{}, err
	}
	limited.remainingSize = maxDecodedSize // Members may overlap.
	if err := checkZipLayout(source, archive); err != nil {
		return container{}, err
	}
	members := slices.SortedStableFunc(slices.Values(archive.File), func(left, right *zip.File) int { return cmp.Compare(left.Name, right.Name) })
	opened := container{decodedSize: int64(len(archive.Comment))}
	for _, member := range members {
		opened.decodedSize += int64(min(member.UncompressedSize64, math.MaxUint32)) + int64(len(formatMemberHeader(member)))
	}
	opened.decode = func(output io.Writer) error {
		if _, err := io.WriteString(output, archive.Comment); err != nil {
			return err
		}
		buffer := make([]byte, 32<<10)
		for _, member := range members {
			reader, err := member.Open() // It fails beyond the declared size.
			if err != nil {
				return err
			}
			_, headerErr := io.WriteString(output, formatMemberHeader(member))
			_, err = io.CopyBuffer(output, reader, buffer)
			if err = errors.Join(headerErr, err, reader.Close()); err != nil {
				return err
			}
		}
		return nil
	}
	return opened, nil
}

// checkZipLayout returns errNoContainer if bytes follow the archive, or lie between its members and its directory. Decoding would omit them.
func checkZipLayout(source *io.SectionReader, archive *zip.Reader) error {
	var end [zipEndRecordSize]byte
	if _, err := source.ReadAt(end[:], source.Size()-zipEndRecordSize-int64(len(archive.Comment))); err != nil {
		return err
	}
	var dataEnd int64
	for _, member := range archive.File {
		offset, err := member.DataOffset()
		if err != nil {
			return err
		}
		dataEnd = max(dataEnd, offset+int64(min(member.CompressedSize64, math.MaxUint32)))
	}
	if directoryOffset := int64(binary.LittleEndian.Uint32(end[16:])); !bytes.HasPrefix(end[:], zipEndSignature) || directoryOffset > dataEnd+maxZipDescriptorSize {
		return errNoContainer
	}
	return nil
}

func formatMemberHeader(member *zip.File) string {
	header := fmt.Sprintf("\x00%q %o %q", member.Name, member.Mode(), member.Comment)
	for extra := member.Extra; len(extra) >= 4; {
		field := extra[:min(len(extra), 4+int(binary.LittleEndian.Uint16(extra[2:])))]
		if extra = extra[len(field):]; !slices.Contains(volatileZipFieldIDs, binary.LittleEndian.Uint16(field)) {
			header += fmt.Sprintf(" %q", field)
		}
	}
	return header + "\x00"
}
