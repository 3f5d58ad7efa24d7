package block

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// With fixed-size blocks, sections of about this size are hashed in parallel.
const parallelSectionSize = 16 << 20

// HashFile returns the block list of the first size bytes of source.
func (c Chunking) HashFile(ctx context.Context, source io.ReaderAt, size int64) (List, error) {
	return Hasher{c, Sum}.HashFile(ctx, source, size)
}

// Hasher is a Chunking with another implementation of Sum, such as one that remembers its results.
type Hasher struct {
	Chunking
	// Sum must return the result of the function Sum. It is called concurrently.
	Sum func(data []byte) Hash
}

// HashFile is Chunking.HashFile.
func (c Hasher) HashFile(ctx context.Context, source io.ReaderAt, size int64) (List, error) {
	if err := c.Validate(); err != nil || size == 0 {
		return nil, err
	}
	sectionSize := size
	if c.Chunker == Fixed {
		sectionSize = int64(parallelSectionSize / c.BlockSize * c.BlockSize)
	}
	sections := make([]List, (size+sectionSize-1)/sectionSize)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range sections {
		offset := int64(index) * sectionSize
		group.Go(func() (err error) {
			sections[index], err = c.hashSection(ctx, io.NewSectionReader(source, offset, min(sectionSize, size-offset)))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	list := slices.Concat(sections...)
	if list.Size() != size {
		return nil, fmt.Errorf("file has %d bytes, expected %d: %w", list.Size(), size, io.ErrUnexpectedEOF)
	}
	return list, nil
}

func (c Hasher) hashSection(ctx context.Context, section *io.SectionReader) (List, error) {
	var list List
	for data, err := range c.Split(section, section.Size()) {
		if err != nil {
			return nil, err
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		list = append(list, Ref{Hash: c.Sum(data), Size: uint32(len(data))})
	}
	return list, nil
}

// Matches reports whether source starts with the bytes of l. It reads up to the first block that differs.
func (l List) Matches(ctx context.Context, source io.Reader) (bool, error) {
	var data []byte
	for _, ref := range l {
		data = slices.Grow(data[:0], int(ref.Size))[:ref.Size]
		if _, err := io.ReadFull(source, data); err != nil || ctx.Err() != nil || Sum(data) != ref.Hash {
			return false, errors.Join(err, ctx.Err())
		}
	}
	return true, nil
}
