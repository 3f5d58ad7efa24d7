package server

import (
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/tessera-drive/tessera/internal/cluster/control"
	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/storage/segment"
)

// reportExistingSegments tells the control group whether the disk held blocks when the process
// started. The store opens only after the registration, which depends on the answer.
func reportExistingSegments(runtime *node.Runtime, controlClient *agent.Client) {
	names, err := runtime.FS.List(runtime.FS.PathJoin(runtime.DataDirectory, segment.DirectoryName))
	hadSegments := slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".seg") })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		hadSegments = runtime.Disk.GetState().Generation > 0 // The store has been opened before.
	}
	controlClient.AddStatsSource(func(stats *control.NodeStats) { stats.HadSegments = hadSegments })
}
