package load

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/bench/history"
	"github.com/tessera-drive/tessera/internal/bench/report"
)

// runSave performs and measures the save that was due at the readClock value intendedStart.
func (m *member) runSave(ctx context.Context, seed uint64, intendedStart time.Duration) {
	group, random := m.namespace.group, rand.New(rand.NewPCG(seed, 0))
	sample := saveSample{intendedStart: intendedStart, wasOffline: m.waitUntilOnline()}
	start := intendedStart
	if sample.wasOffline {
		start = readClock()
	}
	steps := m.planSave(random, group.SampleFileCount(random), group.SampleOperation)
	sample.byteCount = sumPutBytes(steps)
	if sample.byteCount > 0 && random.Float64() < group.AbandonFraction {
		m.abandonSteps(ctx, steps, intendedStart)
		return
	}
	sample.err = m.commitSteps(ctx, steps, start)
	m.recordSave(sample)
}

func (m *member) abandonSteps(ctx context.Context, steps []step, intendedStart time.Duration) {
	generator := m.namespace.generator
	defer m.releaseFiles(steps, 0)
	byteCount := sumPutBytes(steps)
	err := m.runRequest(ctx, byteCount, isLarge(byteCount), func(ctx context.Context) error {
		prepared, err := m.prepareUpload(ctx, steps, intendedStart)
		if err != nil {
			return err
		}
		return prepared.sendBlocksOnly(ctx)
	})
	if err != nil {
		generator.recorder.recordError("abandoned upload", err)
	}
	generator.recent.contents.addItem(steps[0].body.content)
	generator.recorder.updateCounts(m.namespace.group.Name, intendedStart, func(counts *report.Counts) {
		counts.Offered++
		counts.Abandoned++
	})
}

// commitSteps sends steps as one commit that was due at the readClock value start, and adds it to the history.
func (m *member) commitSteps(ctx context.Context, steps []step, start time.Duration) error {
	commit := &history.Commit{Device: m.id, Operations: make([]history.Operation, len(steps))}
	defer func() { m.releaseFiles(steps, commit.Seq) }()
	byteCount := sumPutBytes(steps)
	return m.runRequest(ctx, byteCount, isLarge(byteCount), func(ctx context.Context) error {
		prepared, err := m.prepareUpload(ctx, steps, start)
		if err != nil {
			return err
		}
		for index := range steps {
			commit.Operations[index] = steps[index].buildExpectation(prepared.modifiedTime)
		}
		commit.Start = readClock()
		result, err := prepared.sendCommit(ctx)
		commit.End = readClock()
		if err == nil {
			commit.Outcome, commit.Seq = history.Acknowledged, result.Seq
		} else if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.CodeConflict {
			if index := problem.OperationIndex; index != nil && *index >= 0 && *index < len(steps) {
				commit.Outcome, commit.ConflictIndex = history.Conflict, *index
			} else {
				m.namespace.recordViolation(history.BaseCheck, "a conflict has no valid operation_index: %v", err)
			}
		}
		m.namespace.recordCommit(commit)
		if err == nil {
			m.namespace.generator.observeAcknowledgement(m.namespace, steps, result)
		}
		return err
	})
}

func isLarge(byteCount int64) bool { return byteCount > report.MaxSmallSaveBytes }

type saveSample struct {
	intendedStart time.Duration
	byteCount     int64
	wasOffline    bool
	err           error
}

// recordSave attributes the latency to the second of the intended start, and
// the acknowledgement to the second in which it arrived. A conflict is timed
// like an acknowledgement, and a failure takes at least requestTimeout.
func (m *member) recordSave(sample saveSample) {
	now, n, recorder := readClock(), m.namespace, m.generator.recorder
	latency, isConflict := now-sample.intendedStart, api.GetCode(sample.err) == api.CodeConflict
	if sample.err == nil {
		recorder.updateCounts(n.group.Name, now, func(counts *report.Counts) {
			counts.Acknowledged++
			counts.SavedBytes += sample.byteCount
		})
	} else if !isConflict {
		n.generator.recordRequestError("save", sample.intendedStart, sample.err)
		latency = max(latency, requestTimeout)
	}
	recorder.updateCounts(n.group.Name, sample.intendedStart, func(counts *report.Counts) {
		counts.Offered++
		if isConflict {
			counts.Conflicts++
		} else if sample.err != nil {
			counts.FailedSaves++
		}
		switch {
		case sample.wasOffline:
			counts.OfflineSave.Record(latency)
		case isLarge(sample.byteCount):
			counts.LargeSave.Record(latency)
		default:
			counts.Save.Record(latency)
			if recorder.hasInjectedRoundTrips {
				counts.AdjustedSave.Record(latency - m.sumInjectedRoundTrips())
			}
		}
	})
}

// recordRequestError separates failures that an injected outage explains from those that it does not.
func (g *Generator) recordRequestError(activity string, start time.Duration, err error) {
	if now := readClock(); g.Outages.MeasureLongestUptime(clockOrigin.Add(start), clockOrigin.Add(now)) < now-start {
		activity += " during an outage"
	}
	g.recorder.recordError(activity, err)
}
