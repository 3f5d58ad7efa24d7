package segment

import (
	"errors"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
)

// closedMarkName exists while the index on disk covers every record that was written. Only then can
// Open tell from the index that no segment has been deleted or truncated. A new segment removes it.
const closedMarkName = "closed"

// MayLackSegments reports whether Open could not show that every record is still there, or an
// earlier process ended without AcknowledgeSuspicion.
func (s *Store) MayLackSegments() bool { return s.mayLackSegments.Load() }

// AcknowledgeSuspicion resets MayLackSegments, once the control group has recorded it.
func (s *Store) AcknowledgeSuspicion() { s.mayLackSegments.Store(false) }

// noteSuspicion precedes each change that Open makes to the index.
func (s *Store) noteSuspicion() {
	if !s.mayLackSegments.Swap(true) {
		_ = s.removeMarkFile(closedMarkName) // A flush of the index makes this durable, or fails too.
	}
}

func (s *Store) loadClosedMark() {
	if _, err := s.options.FS.Stat(s.options.FS.PathJoin(s.options.Directory, closedMarkName)); err != nil {
		s.mayLackSegments.Store(true)
	}
}

// saveClosedMark follows the last flush of the index.
func (s *Store) saveClosedMark() {
	if !s.MayLackSegments() {
		// After a failure, the next Open raises a suspicion.
		_ = errors.Join(s.createMarkFile(closedMarkName), atomicfile.SyncDirectoryOn(s.options.FS, s.options.Directory))
	}
}
