package syncsim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
)

// restoreRevision does what "tessera restore" does.
func (w *world) restoreRevision(file api.FileInfo) error {
	operation := api.Operation{Op: api.OpRestore, FileID: file.FileID, SourceRevision: file.Revision}
	if current, err := w.observer.Stat(w.t.Context(), w.namespace, client.Query{FileID: file.FileID}); err == nil {
		operation.BaseRevision = current.Revision
	}
	commit := client.Commit{Operations: []api.Operation{operation}, HistoryID: w.observer.(connection).historyID, IdempotencyKey: client.NewIdempotencyKey()}
	result, err := w.observer.Commit(w.t.Context(), w.namespace, commit)
	w.committedSeq = max(w.committedSeq, result.Seq)
	return err
}

func (w *world) statFile(filePath string) api.FileInfo {
	file, err := w.observer.Stat(w.t.Context(), w.namespace, client.Query{Path: filePath})
	require.NoError(w.t, err)
	return file
}

func TestEarlierLostSaveDoesNotReplaceALostRevert(t *testing.T) {
	for _, variant := range []string{"save", "restore"} {
		for _, firstIndex := range []int{0, 1} {
			for commitCount, lost := range []string{"file", "approved", "rejected"} {
				t.Run(fmt.Sprintf("%s, device %d first, lost from %s", variant, firstIndex, lost), func(t *testing.T) {
					runWithAndWithoutForkRecords(t, snapshot{"cut": "draft"}, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
						ana.editFile("cut", "approved")
						w.requireConvergence()
						approved := w.statFile("cut")
						ana.editFile("cut", "rejected")
						w.requireConvergence()
						ben.stopClient()
						if variant == "save" {
							ana.editFile("cut", "approved")
						} else {
							require.NoError(t, w.restoreRevision(approved))
						}
						w.runFor(10 * time.Second)
						ana.stopClient()

						w.restoreServer(simulated, commitCount)
						for _, current := range []*device{w.devices[firstIndex], w.devices[1-firstIndex]} {
							current.startClient()
							w.runFor(10 * time.Second)
							current.stopClient()
						}
						ana.startClient()
						ben.startClient()
						require.Equal(t, "approved", w.requireConvergence()["cut"])
					})
				})
			}
		}
	}
}

// Each file has three possible contents, so saves often return to an earlier one. Two devices stop at random points.
func TestRandomLostRevertsSurviveDevicesThatSawOnlySomeLostCommits(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		r.keepFirstDeviceComplete()
		filePaths := []string{"cut", "notes", "p.fcpbundle/a", "p.fcpbundle/b"}
		r.server.hasNoForkRecords = r.drawChance(0.3)
		if r.drawChance(0.25) {
			r.stagePackages()
		}
		ana := r.devices[0]
		ana.writeFile("p.fcpbundle/index", "index")
		for _, current := range r.devices {
			current.startClient()
		}
		const roundCount = 8
		var revisions []api.FileInfo
		var commitCount int
		backupRound, stopRounds := r.random.IntN(roundCount/2), []int{roundCount - 1, r.random.IntN(roundCount), r.random.IntN(roundCount)}
		for round := range roundCount {
			for range 2 {
				if filePath := pickElement(r, filePaths); r.drawChance(0.2) {
					ana.removeEntry(filePath)
				} else {
					ana.writeFile(filePath, fmt.Sprintf("%s %d", filePath, r.random.IntN(3)))
				}
			}
			r.runFor(5 * time.Second)
			if len(revisions) > 0 && r.drawChance(0.5) {
				file := pickElement(r, revisions)
				r.traceEvent("restore %s at %d: %v", file.Path, file.Revision, r.restoreRevision(file))
				r.runFor(5 * time.Second)
			}
			revisions = append(revisions, slices.DeleteFunc(r.listFiles(client.Tree, client.Query{}), func(file api.FileInfo) bool { return !slices.Contains(filePaths, file.Path) })...)
			r.traceEvent("ROUND %d: %v", round, r.readServer())
			if round == backupRound {
				commitCount = len(r.server.commits)
			}
			for index, current := range r.devices {
				if round == stopRounds[index] {
					current.traceEvent("stop")
					current.stopClient()
				}
			}
		}
		expected := ana.takeSnapshot(".")
		r.traceEvent("RESTORE to round %d", backupRound)
		r.restoreServer(r.server, commitCount)
		markCount := len(r.listMarks())
		hasNoMarks := r.server.hasNoForkRecords && backupRound%2 == 0
		if hasNoMarks {
			r.disableMarks()
		}
		for _, index := range r.random.Perm(len(r.devices)) {
			r.devices[index].startClient()
			r.runFor(5 * time.Second)
			r.traceEvent("server: %v", r.readServer())
		}
		actual := slices.AppendSeq(r.readSupersededData(), maps.Values(r.decideLostDeletions(false)))
		if hasNoMarks {
			require.LessOrEqual(r.t, len(r.listMarks()), markCount, "a device sent a mark to a cluster without marks")
		}
		for filePath, data := range expected {
			require.True(r.t, data == directoryMarker || slices.Contains(actual, data), "the last save of %s, %q, is not in %q", filePath, data, actual)
		}
	}, 5150106, 7000193, 7000533, 7000672, 7000731, 7001675, 7002149, 7002836, 7003588, 7004743, 8004729, 8006810, 9000461)
}

func TestLostSaveDoesNotReplaceAnUncommittedRevert(t *testing.T) {
	for commitCount, lost := range []string{"file", "approved", "rejected"} {
		for _, isHashed := range []bool{false, true} {
			t.Run(fmt.Sprintf("lost from %s, hashed %t", lost, isHashed), func(t *testing.T) {
				runWithAndWithoutForkRecords(t, snapshot{"cut": "draft"}, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
					ana.editFile("cut", "approved")
					w.requireConvergence()
					approved, err := ana.disk.Stat("cut")
					require.NoError(t, err)
					ana.editFile("cut", "rejected")
					w.requireConvergence()
					ben.stopClient()

					ana.editFile("cut", "approved")
					require.NoError(t, ana.disk.SetModifiedTime("cut", approved.ModifiedTime))
					if isHashed {
						ana.runOnceBefore("commit", "", func() { w.restoreServer(simulated, commitCount) })
					} else {
						w.restoreServer(simulated, commitCount)
					}
					w.runFor(10 * time.Second)
					ben.startClient()
					require.Equal(t, "approved", w.requireConvergence()["cut"])
				})
			})
		}
	}
}

func TestEditWhileStoppedSyncsAfterARestoreHasReusedItsRevision(t *testing.T) {
	runWithAndWithoutForkRecords(t, snapshot{"cut": "r1"}, func(t *testing.T, w *world, simulated *server, ana, ben *device) {
		commitCount := len(simulated.commits)
		ben.stopClient()
		ana.editFile("cut", "r2")
		w.runFor(10 * time.Second)
		ana.editFile("cut", generateBlocks(1, 300)) // Its upload replaces the stored block lists, and it is never committed.
		isUploaded := false
		for ana.runOnceBefore("upload", "", func() { isUploaded = true }); !isUploaded; w.now = w.now.Add(roundDuration) {
			for ana.runStep(); len(ana.jobs) > 0; {
				ana.runJob(0)
			}
		}
		ana.stopClient()
		w.restoreServer(simulated, commitCount)
		ben.startClient()
		ben.writeFile("other", "r1")
		w.runFor(10 * time.Second)
		ana.editFile("cut", "r3") // It has the size of its base, so the hash job asks for the blocks of revision 2.
		ana.startClient()
		for range 5 * time.Second / roundDuration {
			w.runFor(roundDuration)
			require.Empty(t, ana.engine.BuildReport().Blocked)
		}
		require.Equal(t, snapshot{"cut": "r3", "other": "r1"}, w.requireConvergence())
	})
}
