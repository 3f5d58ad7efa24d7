package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/tessera-drive/tessera/internal/device/localfs"
)

// callUntilCanceled returns the result of call, or an error when ctx ends. Opening, reading or writing
// a terminal or pipe cannot be interrupted, so the goroutine then remains until the process exits.
func callUntilCanceled[Result any](ctx context.Context, call func() (Result, error)) (Result, error) {
	var result, zero Result
	finished := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		finished <- err
	}()
	select {
	case err := <-finished:
		return result, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}

// copyInput is io.Copy that returns when ctx ends.
func copyInput(ctx context.Context, output io.Writer, input io.Reader) (int64, error) {
	return callUntilCanceled(ctx, func() (int64, error) { return io.Copy(output, input) })
}

// unchangedFile fails every read after the size, mtime or ctime of file differs from initial,
// so that a revision is never a prefix or a mixture of two versions.
type unchangedFile struct {
	file    *os.File
	initial os.FileInfo
}

// ReadAt implements io.ReaderAt.
func (f unchangedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, readError := f.file.ReadAt(buffer, offset)
	if err := f.checkContent(); err != nil {
		return 0, err
	}
	return byteCount, readError
}

func (f unchangedFile) checkContent() error {
	current, err := f.file.Stat()
	if err == nil && (current.Size() != f.initial.Size() || !current.ModTime().Equal(f.initial.ModTime()) || getChangeTime(current) != getChangeTime(f.initial)) {
		return f.newChangeError()
	}
	return err
}

// checkWholeFile is checkContent that also applies guard, which may be nil.
func (f unchangedFile) checkWholeFile(guard *localfs.ReadGuard) (err error) {
	if guard != nil {
		if err = guard.CheckContent(); errors.Is(err, localfs.ErrChanged) {
			err = f.newChangeError()
		} else if errors.Is(err, localfs.ErrExceedsSize) {
			err = fmt.Errorf("%s %w", f.file.Name(), err)
		}
	}
	return cmp.Or(f.checkContent(), err)
}

func (f unchangedFile) newChangeError() error {
	return fmt.Errorf("%s changed during the upload; repeat the command when it is complete", f.file.Name())
}
