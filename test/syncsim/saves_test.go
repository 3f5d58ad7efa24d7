package syncsim

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// newSaveScenario runs the steps of a save of "doc", such as "write t" or "mv t doc", with several gaps between them.
func newSaveScenario(steps ...string) scenario {
	return func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"doc": "r1"})
		expectedHistory := []string{"r1"}
		for _, gap := range []time.Duration{2 * time.Second, 0, 50 * time.Millisecond, 200 * time.Millisecond, 1999 * time.Millisecond} {
			for _, step := range steps {
				switch words := strings.Fields(step); words[0] {
				case "write":
					ana.writeFile(words[1], gap.String())
				case "mv":
					ana.moveEntry(words[1], words[2])
				case "rm":
					ana.removeEntry(words[1])
					ana.removeEntry(words[2])
				}
				w.runFor(gap)
				require.NotEmpty(t, ben.readFile("doc"))
			}
			w.requireConvergence()
			expectedHistory = append([]string{gap.String()}, expectedHistory...)
			require.Equal(t, expectedHistory, w.readHistory("doc"))
		}
	}
}

// newDelayedSaveScenario fails a one-request save on the client, edits the file again, and delivers the failed
// request to the server after replyCount later commit requests. With isReplyLost the client does not receive the last reply.
func newDelayedSaveScenario(replyCount int, isReplyLost bool) scenario {
	return func(t *testing.T, w *world) {
		ana, _ := w.startWithFiles(snapshot{"doc": "r1"})
		remainingCount := replyCount
		var delayedRequest client.Commit
		ana.intercept = func(operation, _ string) error {
			if operation == "commit" && delayedRequest.Blocks == nil {
				delayedRequest = ana.lastCommit
				ana.writeFile("doc", "r3")
				return errUnreachable
			}
			if operation != "reply" {
				return nil
			}
			if remainingCount--; remainingCount == 0 {
				result, _ := ana.server.Commit(t.Context(), w.namespace, delayedRequest) // It may be applied or refused.
				if w.committedSeq = max(w.committedSeq, result.Seq); isReplyLost {
					return errUnreachable
				}
			}
			return nil
		}
		ana.writeFile("doc", "r2")
		require.Equal(t, snapshot{"doc": "r3"}, w.requireConvergence())
		require.LessOrEqual(t, remainingCount, 0, "the delayed request was not delivered")
	}
}

var saveScenarios = map[string]scenario{
	"save that arrives after its refused retry is no conflict": newDelayedSaveScenario(1, false),
	"save that arrives after its cancellation is no conflict":  newDelayedSaveScenario(2, false),
	"lost reply to the cancellation of a save is no conflict":  newDelayedSaveScenario(2, true),

	"save by rename is one revision":            newSaveScenario("write t", "mv t doc"),
	"save by delete and write is one revision":  newSaveScenario("write t", "rm t doc", "write doc"),
	"save with a backup rename is one revision": newSaveScenario("write t", "mv doc doc1", "mv t doc"),
	"small save is one request, and is uploaded separately after a failure": func(t *testing.T, w *world) {
		ana, _ := w.startWithFiles(snapshot{"doc": "r1"})
		var requests []string
		ana.intercept = func(operation, _ string) error {
			if operation == "upload" || operation == "commit" {
				if requests = append(requests, operation); len(requests) == 2 {
					return api.NewProblem(api.CodeStorageFull, "no domain has space")
				}
			}
			return nil
		}
		ana.writeFile("doc", "r2")
		w.requireConvergence()
		require.Equal(t, []string{"commit"}, requests)
		ana.writeFile("doc", "r3")
		w.requireConvergence()
		require.Equal(t, []string{"commit", "commit", "commit", "upload", "commit"}, requests[1:], "the third request is the cancellation")
		require.Equal(t, []string{"r3", "r2", "r1"}, w.readHistory("doc"))
	},
	"delayed save does not create a deleted file again": func(t *testing.T, w *world) {
		ana, _ := w.startWithFiles(nil)
		var delayedRequest client.Commit
		ana.intercept = func(operation, _ string) error {
			if operation != "commit" {
				return nil
			}
			delayedRequest, ana.intercept = ana.lastCommit, nil
			return errUnreachable
		}
		ana.writeFile("doc", "r1")
		w.requireConvergence()
		ana.removeEntry("doc")
		w.requireConvergence()
		_, err := ana.server.Commit(t.Context(), w.namespace, delayedRequest)
		require.Equal(t, api.CodeIdempotencyKeyReused, api.GetCode(err))
	},
	"revision that arrives between the steps of a save conflicts": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"doc": "r1"})
		ben.removeEntry("doc")
		ana.writeFile("doc", "ana")
		w.runFor(2 * time.Second)
		ben.writeFile("doc", "ben")
		require.Equal(t, snapshot{"doc": "ana", formatCopyName("doc", "ben", ""): "ben"}, w.requireConvergence())
	},
	"file that is being written syncs only when closed": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(nil)
		ana.writeFiles(snapshot{"out.mov": "partial", "notes.txt": "notes"})
		require.NoError(t, ana.disk.SetUsage("out.mov", localfs.OpenForWriting))
		w.runFor(time.Minute)
		require.Equal(t, snapshot{"notes.txt": "notes"}, ben.takeSnapshot("."))
		require.Equal(t, "out.mov", ana.engine.BuildReport().Pending[0].Path)
		ana.writeFile("out.mov", "finished")
		require.NoError(t, ana.disk.SetUsage("out.mov", localfs.Unused))
		w.requireConvergence()
		require.Equal(t, []string{"finished"}, w.readHistory("out.mov"))
	},
	"file that is never closed syncs after the timeout": func(t *testing.T, w *world) {
		w.devices[0].options.OpenFileTimeout = 30 * time.Second
		ana, _ := w.startWithFiles(nil)
		ana.writeFile("log", "line")
		require.NoError(t, ana.disk.SetUsage("log", localfs.OpenForWriting))
		require.Equal(t, snapshot{"log": "line"}, w.requireConvergence())
	},
	"any mtime and the executable bit are kept": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(snapshot{"f": "r1"})
		require.NoError(t, ana.disk.SetPermissions("f", 0o755))
		require.NoError(t, ben.disk.SetPermissions("f", 0o600))
		for _, modifiedTime := range []int64{math.MaxInt64 / 2, 0, -1, math.MinInt64 / 2} {
			ana.writeFile("f", fmt.Sprint(modifiedTime))
			require.NoError(t, ana.disk.SetModifiedTime("f", modifiedTime))
			require.Equal(t, snapshot{"f": fmt.Sprint(modifiedTime)}, w.requireConvergence())
			info, err := ben.disk.Stat("f")
			require.NoError(t, err)
			require.Equal(t, modifiedTime, info.ModifiedTime)
			require.EqualValues(t, 0o700, info.Permissions)
		}
	},
	"status is not synced before the acknowledgement": func(t *testing.T, w *world) {
		ana, _ := w.startWithFiles(nil)
		var state status.State
		ana.runOnceBefore("reply", "", func() { state = ana.engine.BuildReport().State })
		ana.writeFile("f", "r1")
		w.requireConvergence()
		require.Equal(t, status.Pending, state)
	},
	"blocks on the device are not downloaded again": func(t *testing.T, w *world) {
		data := fmt.Sprintf("%065536d%065536d", 1, 2)
		ana, ben := w.startWithFiles(snapshot{"d/original": data})
		ana.moveEntry("d", "e")
		w.requireConvergence()
		ana.writeFile("copy", data+"tail")
		w.requireConvergence()
		require.EqualValues(t, len(data+"tail"), ben.engine.BuildReport().DownloadedBytes)
	},
	"interrupted download resumes": func(t *testing.T, w *world) {
		ana, ben := w.startWithFiles(nil)
		ben.runOnceBefore("fetch", "", func() { ben.runOnceBefore("fetch", "", ben.crashClient) })
		ana.writeFile("f", fmt.Sprintf("%0100000d", 1))
		w.runFor(2 * time.Second)
		ben.startClient()
		w.requireConvergence()
		require.EqualValues(t, 100000-64<<10, ben.engine.BuildReport().DownloadedBytes)
	},
}
