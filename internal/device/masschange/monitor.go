package masschange

import (
	"fmt"
	"iter"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/api"
)

const (
	// UnexaminedCount is the number of files per Window whose rewrites are not examined, so that ordinary saves download nothing.
	UnexaminedCount = 5
	// AlarmCount is the number of encrypted files per Window that raises the alarm.
	AlarmCount = 10
	// After one ordinary rewrite, this many files of its sequence are not examined. That bounds
	// the downloads of a batch edit, and hides the frames of a render that keep their size by chance.
	skippedSequenceLength = 32
	checkpointInterval    = 10 * time.Second
)

// AlarmNotice tells the user about a new alarm.
const AlarmNotice = "files were overwritten with what looks like ciphertext, as by ransomware; rewrites, renames and deletions are now held"

// Rewrite is new content for an existing file, or a new file that is named after one.
type Rewrite struct {
	Path, PreviousName string
	Size, PreviousSize int64
	// ReadSample returns false if no block has changed, or the previous revision is unavailable.
	ReadSample func() (Sample, bool)
}

// ListOriginalNames yields the names of which a new file may be an encrypted copy: "a.mov" and "a" for "a.mov.locked".
func ListOriginalNames(name string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for index := strings.LastIndexByte(name, '.'); index > 0 && yield(name[:index]); {
			index = strings.LastIndexByte(name[:index], '.')
		}
	}
}

// Monitor raises an alarm when files are being encrypted, and tells the user how to undo a mass change.
// While the alarm lasts, the caller holds every rewrite, rename and deletion. It is safe for concurrent use.
type Monitor struct {
	mutex           sync.Mutex
	windowStartTime time.Time
	// isEncrypted has a key for each path that was rewritten in the window.
	isEncrypted    map[string]bool
	encryptedCount int
	skipCounts     map[sequence]int
	// checkpoints holds the journal position before the recent changes, oldest first.
	checkpoints []checkpoint
	isReported  bool
}

// sequence identifies the files of one directory with one extension.
type sequence struct{ directory, extension string }

type checkpoint struct {
	time time.Time
	seq  api.Seq
}

// Alarm is the state that the caller stores, so that it survives a restart.
type Alarm struct {
	// AlarmTime is when encryption was last seen, in Unix seconds, or 0 without an alarm.
	AlarmTime int64 `json:"alarm_time,omitempty"`
}

// IsAlarmed reports whether all destructive changes must be held.
func (a Alarm) IsAlarmed() bool { return a.AlarmTime != 0 }

func (m *Monitor) expireWindow(now time.Time) {
	if m.isEncrypted == nil || now.Sub(m.windowStartTime).Abs() > Window {
		m.windowStartTime, m.isEncrypted, m.encryptedCount, m.skipCounts = now, map[string]bool{}, 0, map[sequence]int{}
	}
}

// ExamineRewrite counts rewrite if it looks like encryption. The caller commits it only afterwards.
func (m *Monitor) ExamineRewrite(rewrite Rewrite, now time.Time) {
	key := sequence{path.Dir(rewrite.Path), path.Ext(rewrite.Path)}
	if !m.selectRewrite(rewrite, key, now) {
		return
	}
	sample, isRead := rewrite.ReadSample()
	if !isRead {
		return
	}
	isEncrypted := sample.isCiphertext(rewrite.PreviousName)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.expireWindow(now); !isEncrypted {
		m.skipCounts[key] = skippedSequenceLength
	} else if !m.isEncrypted[rewrite.Path] {
		m.isEncrypted[rewrite.Path] = true
		m.encryptedCount++
	}
}

// selectRewrite records rewrite, and reports whether its bytes must be read.
func (m *Monitor) selectRewrite(rewrite Rewrite, key sequence, now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.expireWindow(now)
	wasEncrypted := m.isEncrypted[rewrite.Path]
	m.isEncrypted[rewrite.Path] = wasEncrypted
	switch {
	case wasEncrypted || m.encryptedCount >= AlarmCount || len(m.isEncrypted) <= UnexaminedCount || rewrite.PreviousSize < minSampleBytes:
	case !hasCipherGrowth(rewrite.PreviousSize, rewrite.Size):
		m.skipCounts[key] = skippedSequenceLength
	case m.skipCounts[key] > 0:
		m.skipCounts[key]--
	default:
		return true
	}
	return false
}

// RecordChange notes an uncommitted change to an existing file, while the journal is at seq.
func (m *Monitor) RecordChange(seq api.Seq, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.expireCheckpoints(now); len(m.checkpoints) == 0 || now.Sub(m.checkpoints[len(m.checkpoints)-1].time) >= checkpointInterval {
		m.checkpoints = append(m.checkpoints, checkpoint{now, seq})
	}
}

func (m *Monitor) expireCheckpoints(now time.Time) {
	for len(m.checkpoints) > 0 && now.Sub(m.checkpoints[0].time).Abs() > Window+checkpointInterval {
		m.checkpoints = m.checkpoints[1:]
	}
}

// UpdateAlarm raises alarm, or ends it once a Window has passed without encryption and nothing is held.
func (m *Monitor) UpdateAlarm(alarm *Alarm, isHolding bool, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isExpired := now.Sub(time.Unix(alarm.AlarmTime, 0)).Abs() > Window
	if m.encryptedCount >= AlarmCount && (isExpired || !alarm.IsAlarmed()) && now.Sub(m.windowStartTime).Abs() <= Window {
		alarm.AlarmTime = max(1, now.Unix())
	} else if isExpired && !isHolding {
		alarm.AlarmTime = 0
	}
}

// Commits identifies what a device has committed to a namespace.
type Commits struct {
	Namespace api.NamespaceID
	Device    string
	LastSeq   api.Seq
}

// TakeNotice returns a message, once per mass change, if part of that change was committed. Otherwise it returns "".
// isHolding is true during a hold or an alarm. A mass change without a hold is a rewrite of more than DefaultMaxCount media files.
func (m *Monitor) TakeNotice(commits Commits, isHolding bool, now time.Time) string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.expireCheckpoints(now)
	if !isHolding && (len(m.isEncrypted) <= DefaultMaxCount || now.Sub(m.windowStartTime).Abs() > Window) {
		m.isReported = false
		return ""
	}
	if m.isReported || len(m.checkpoints) == 0 || commits.LastSeq <= m.checkpoints[0].seq {
		return ""
	}
	m.isReported = true
	return fmt.Sprintf("many files were changed here at once; to undo what this device has committed since %s, run: tessera restore %s: --whole-namespace --revision %d --device %s",
		m.checkpoints[0].time.Format(time.TimeOnly), commits.Namespace, m.checkpoints[0].seq, commits.Device)
}

// Reset forgets all changes and ends alarm, after the user has decided.
func (m *Monitor) Reset(alarm *Alarm) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isEncrypted, m.encryptedCount, m.checkpoints, m.isReported, *alarm = nil, 0, nil, false, Alarm{}
}
