package syncer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

// createStateDirectory makes a read-only directory an import, whose state is temporary: the next
// volume at that path may be another one, and its files must not be taken for changes to these.
func (s *supervisor) createStateDirectory() (cleanUp func(), err error) {
	s.directory.stateParent = s.directory.Path
	err = atomicfile.CreateDirectory(s.directory.getStatePath(""), 0o700)
	if !errors.Is(err, syscall.EROFS) && !errors.Is(err, fs.ErrPermission) {
		return func() {}, err
	}
	if !s.config.IsOnce {
		return nil, fmt.Errorf("%w; --once imports a read-only directory", err)
	}
	s.logger.Info("the directory is read-only, so it is imported and nothing is downloaded")
	if s.directory.stateParent, err = os.MkdirTemp("", "tessera-import-"); err != nil {
		return nil, err
	}
	return func() { _ = os.RemoveAll(s.directory.stateParent) }, os.Mkdir(s.directory.getStatePath(""), 0o700)
}

func (d Directory) getStatePath(name string) string { return getStatePath(d.stateParent, name) }

func (d Directory) isImport() bool { return d.stateParent != d.Path }
