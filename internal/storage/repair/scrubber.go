package repair

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"time"

	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/pacing"
	"github.com/tessera-drive/tessera/internal/base/wait"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

const (
	// ScrubFileName is the file of the scrub's progress in a storage node's data directory.
	ScrubFileName      = "scrub.json"
	scrubFormatVersion = 2
	scrubSaveInterval  = time.Minute
	// scrubPollInterval is the delay with which the scrubber follows a change of scrub.interval.
	scrubPollInterval = 500 * time.Millisecond
	// A pass is not overdue before minOverdueAge, so that a short scrub.interval raises no alarm.
	minOverdueAge = time.Hour
)

// scrubProgress is the content of ScrubFileName.
type scrubProgress struct {
	FormatVersion int `json:"format_version"`
	// StartTime is the start of the current or last pass.
	StartTime     time.Time             `json:"start_time"`
	IsFinished    bool                  `json:"finished"`
	Position      segment.ScrubPosition `json:"position"`
	VerifiedBytes int64                 `json:"verified_bytes"`
}

// scrubber starts a pass over the disk in each interval, and spreads it over the interval's first half.
type scrubber struct {
	replica     *Replica
	path        string
	getInterval func() time.Duration
	logger      *slog.Logger

	mutex    sync.Mutex
	progress scrubProgress
}

// run scrubs until ctx ends. If the saved progress is unreadable, it starts a new pass.
func (s *scrubber) run(ctx context.Context) {
	var progress scrubProgress
	if err := atomicfile.ReadVersionedJSON(s.path, scrubFormatVersion, &progress); err != nil || progress.StartTime.After(time.Now()) {
		if !errors.Is(err, fs.ErrNotExist) {
			s.logger.Warn("the scrub's progress is unusable; starting a new pass", "error", err, "start_time", progress.StartTime)
		}
		progress = scrubProgress{IsFinished: true}
	}
	for s.setProgress(progress); ctx.Err() == nil; progress = s.getProgress() {
		if progress.IsFinished {
			if s.waitForFraction(ctx, progress.StartTime, 1) != nil {
				return
			}
			s.setProgress(scrubProgress{FormatVersion: scrubFormatVersion, StartTime: time.Now()})
			s.saveProgress()
		}
		err := s.finishPass(ctx)
		if s.saveProgress(); err != nil && ctx.Err() == nil {
			s.logger.Warn("the scrub failed and will resume", "error", err)
			_ = wait.Sleep(ctx, maxRetryDelay)
		}
	}
}

func (s *scrubber) finishPass(ctx context.Context) error {
	progress, saveTime := s.getProgress(), time.Now()
	totalBytes := float64(s.replica.config.Store.Stats().DiskBytes + 1)
	err := s.replica.Scrub(ctx, progress.Position, func(position segment.ScrubPosition, byteCount int) error {
		progress.Position = position
		if s.setProgress(progress); time.Since(saveTime) >= scrubSaveInterval {
			saveTime = time.Now()
			s.saveProgress()
		}
		progress.VerifiedBytes += int64(byteCount)
		return s.waitForFraction(ctx, progress.StartTime, min(float64(progress.VerifiedBytes)/totalBytes, 1)/2)
	})
	if err == nil {
		progress.IsFinished = true
		s.setProgress(progress)
	}
	return err
}

// waitForFraction returns when scrubbing is enabled and that fraction of the interval has passed since startTime.
func (s *scrubber) waitForFraction(ctx context.Context, startTime time.Time, fraction float64) error {
	for {
		delay := pacing.GetDelayUntilMultiple(time.Now(), scrubPollInterval)
		if interval := s.getInterval(); interval > 0 {
			delay = min(delay, time.Until(startTime.Add(time.Duration(fraction*float64(interval)))))
		}
		if delay <= 0 {
			return ctx.Err()
		}
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

func (s *scrubber) getProgress() scrubProgress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress
}

func (s *scrubber) setProgress(progress scrubProgress) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progress = progress
}

// saveProgress only logs a failure, after which a restart repeats some work.
func (s *scrubber) saveProgress() {
	if err := atomicfile.WriteJSON(s.path, s.getProgress()); err != nil {
		s.logger.Warn("saving the scrub's progress failed", "error", err)
	}
}

// getPassAge returns for how long the current pass has been unfinished, or 0.
func (s *scrubber) getPassAge() time.Duration {
	if progress := s.getProgress(); !progress.IsFinished && !progress.StartTime.IsZero() {
		return time.Since(progress.StartTime)
	}
	return 0
}

func (s *scrubber) listAlarms() []string {
	if interval := s.getInterval(); interval > 0 && s.getPassAge() > max(interval, minOverdueAge) {
		return []string{fmt.Sprintf("the scrub that began on %s is overdue; raise repair.min_rate or scrub.interval",
			s.getProgress().StartTime.UTC().Format(time.DateOnly))}
	}
	return nil
}
