package diskcheck

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/bench/history"
)

const scanInterval = 25 * time.Millisecond

// Monitor checks, within about scanInterval of each acknowledgement, that the
// commit's blocks were written in three domains. A check at the end of a run
// cannot show that, because repair adds missing copies in the meantime.
type Monitor struct {
	scanMutex sync.Mutex
	scanner   *scanner

	pendingMutex sync.Mutex
	pending      block.List
	hasViolation atomic.Bool
}

// NewMonitor returns a Monitor of disks. The caller must call Run.
func NewMonitor(disks []Disk) *Monitor {
	return &Monitor{scanner: newScanner(disks, func(*os.File, int64, block.Ref) bool { return true })}
}

// AddBlocks queues the blocks of a commit that was just acknowledged.
func (m *Monitor) AddBlocks(refs block.List) {
	m.pendingMutex.Lock()
	defer m.pendingMutex.Unlock()
	m.pending = append(m.pending, refs...)
}

// AddDisk includes the disk of a new node.
func (m *Monitor) AddDisk(disk Disk) {
	m.scanMutex.Lock()
	defer m.scanMutex.Unlock()
	m.scanner.addDisk(disk)
}

// CheckCurrentCopies returns a violation for each of refs that the disks do not hold in three domains now.
// The disks in exemptDirectories count as holding every block. A copy that is being moved can be missed.
func (m *Monitor) CheckCurrentCopies(refs block.List, exemptDirectories []string, phase string) ([]history.Violation, error) {
	m.scanMutex.Lock()
	defer m.scanMutex.Unlock()
	if len(m.scanner.disks) == 0 {
		return nil, nil // Run has returned.
	}
	err := m.scanner.scanDisks()
	return m.scanner.checkBlocks(m.scanner.computeCurrentMasks(refs, exemptDirectories), refs, phase), err
}

// ModifyDisk runs modify, which may destroy or truncate the files of the
// stopped node in directory, after noting the copies that they hold.
func (m *Monitor) ModifyDisk(directory string, modify func() error) error {
	m.scanMutex.Lock()
	defer m.scanMutex.Unlock()
	if err := m.scanner.scanDisks(); err != nil {
		return err
	}
	for _, disk := range m.scanner.disks {
		if disk.directory == directory {
			for _, open := range disk.segments {
				open.offset, open.records = 0, nil
			}
		}
	}
	return modify()
}

// Run checks queued blocks until ctx ends, and returns the violations.
func (m *Monitor) Run(ctx context.Context) ([]history.Violation, error) {
	defer func() {
		m.scanMutex.Lock()
		defer m.scanMutex.Unlock()
		m.scanner.closeSegments()
		m.scanner.disks = nil // A later ModifyDisk must not reopen the files.
	}()
	var violations []history.Violation
	for isLastScan := false; !isLastScan; time.Sleep(scanInterval) {
		isLastScan = ctx.Err() != nil
		m.pendingMutex.Lock()
		refs := m.pending
		m.pending = nil
		m.pendingMutex.Unlock()

		m.scanMutex.Lock()
		err := m.scanner.scanDisks()
		phase := "after the acknowledgement at " + time.Now().Format(time.StampMilli)
		violations = append(violations, m.scanner.checkBlocks(m.scanner.domainMasks, refs, phase)...)
		m.scanMutex.Unlock()
		m.hasViolation.Store(len(violations) > 0)
		if err != nil {
			return nil, err
		}
	}
	return violations, nil
}

// HasViolation reports whether Run has found a violation so far.
func (m *Monitor) HasViolation() bool { return m.hasViolation.Load() }
