package syncer

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"path/filepath"
	"slices"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/ipc"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine"
	"github.com/tessera-drive/tessera/internal/device/syncer/engine/holds"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
)

// A move to the same path in another copy of the namespace leaves the same bytes and mtime there as an ordinary deletion does.
// A recent ctime is necessary for a move, but a download has one too. Only the engine of that copy can tell the two apart.

// maxFileIDsPerRequest keeps an ipc.FindOverwrites below the size limit of a request.
const maxFileIDsPerRequest = 32768

var errNoReply = errors.New("the client is busy or paused, and has not answered")

// overwriteCandidate is an entry of another copy of the namespace, at entryPath, that a move of departure may have written.
type overwriteCandidate struct {
	departure scanner.Departure
	entryPath string
	info      localfs.Info
}

// addOverwrites adds to destinations the candidates that an application has written. If the engine of rootPath does not answer, all are held.
func (d *otherDirectory) addOverwrites(ctx context.Context, rootPath string, candidates map[api.FileID][]overwriteCandidate, destinations map[uint64]holds.Destination) {
	for fileIDs := range slices.Chunk(slices.Collect(maps.Keys(candidates)), maxFileIDsPerRequest) {
		states, err := requestOverwrites(ctx, rootPath, fileIDs)
		for _, fileID := range fileIDs {
			for _, candidate := range candidates[fileID] {
				isOverwritten, isUnknown := states[fileID] == status.Overwritten || states[fileID] == status.Committed && candidate.departure.WasUnsent, err != nil
				if states[fileID] == status.NotReceived && candidate.info.Placeholder == nil {
					// The engine has not installed the file, so an application has written whatever is at its path.
					file, _ := d.findRemoteEntry(ctx, candidate.entryPath)
					isOverwritten = file.FileID == fileID && (candidate.info.Kind != localfs.KindFile || file.Size == candidate.info.Size)
					isUnknown = d.listingError != nil
				}
				identity, path := candidate.departure.Identity, filepath.Join(rootPath, candidate.entryPath)
				if isOverwritten {
					destinations[identity] = holds.Destination{Path: path, IsSameEntry: true}
				} else if isUnknown && destinations[identity].Path == "" {
					destinations[identity] = holds.Destination{Path: path, IsPending: d.isRunning()}
				}
			}
		}
	}
}

// requestOverwrites returns engine.Engine.FindOverwrites of the running client of directory, or else of its stored state.
func requestOverwrites(ctx context.Context, directory string, fileIDs []api.FileID) (map[api.FileID]status.OverwriteState, error) {
	encoded, err := json.Marshal(fileIDs)
	if err != nil {
		return nil, err
	}
	report, err := ipc.Send(directory, ipc.FindOverwrites.WithPath(string(encoded)))
	if errors.Is(err, ipc.ErrNotRunning) {
		report, err = inspectStoppedClient(ctx, directory, func(stopped *engine.Engine) (report status.Report, err error) {
			report.Overwrites, err = stopped.FindOverwrites(fileIDs)
			return report, err
		})
	}
	if err == nil && report.Overwrites == nil && report.State != status.Synced { // An earlier release replies with its status.
		err = errNoReply
	}
	return report.Overwrites, err
}

// reportOverwrites answers an ipc.FindOverwrites with argument. A malformed one gets no reply.
func (s *session) reportOverwrites(argument string, reply chan<- status.Report) (err error) {
	var fileIDs []api.FileID
	if isValid := json.Unmarshal([]byte(argument), &fileIDs) == nil; !isValid || !s.isRootPresent() {
		return nil
	}
	report := *s.lastReport.Load()
	if report.Overwrites, err = s.engine.FindOverwrites(fileIDs); err == nil {
		reply <- report
	}
	return err
}
