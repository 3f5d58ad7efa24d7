package notifier

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/status"
)

// fakeDevice is the server, the directories and the desktop of user ana.
type fakeDevice struct {
	mutex        sync.Mutex
	conflicts    []api.Conflict
	report       status.Report
	showError    error
	titles       []string
	listingCount int
}

func (*fakeDevice) GetIdentity(context.Context) (api.Identity, error) {
	return api.Identity{User: "ana"}, nil
}

func (*fakeDevice) GetNamespace(context.Context, api.NamespaceID) (api.Namespace, error) {
	return api.Namespace{Name: "films"}, nil
}

func (d *fakeDevice) ListConflictsAndMarks(context.Context, api.NamespaceID) ([]api.Conflict, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.listingCount++
	return slices.Clone(d.conflicts), nil
}

func (d *fakeDevice) showMessage(_ context.Context, message Message) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.showError == nil {
		d.titles = append(d.titles, message.Title)
	}
	return d.showError
}

func (d *fakeDevice) listReports() []status.Report {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return []status.Report{d.report}
}

// commit applies change as one commit, and returns the titles of the following simulated duration.
func (d *fakeDevice) commit(duration time.Duration, change func()) (titles []string) {
	d.mutex.Lock()
	change()
	d.report.Cursor++
	d.mutex.Unlock()
	time.Sleep(duration)
	synctest.Wait()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	titles, d.titles = d.titles, nil
	return titles
}

func (d *fakeDevice) addConflict(path, user string) {
	state := api.FileState{FileID: api.FileID(len(d.conflicts) + 1), Path: path}
	d.conflicts = append(d.conflicts, api.Conflict{Copy: api.FileInfo{FileState: state, User: user}, Original: api.FileInfo{User: "ben"}})
}

func TestEachConflictIsShownOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = groupingInterval + 2*pollInterval
		device := &fakeDevice{showError: os.ErrClosed}
		config := Config{device, slog.New(slog.DiscardHandler), filepath.Join(t.TempDir(), "state"), device.listReports, device.showMessage}
		ctx, cancel := context.WithCancel(t.Context())
		go Run(ctx, config)
		require.Empty(t, device.commit(delay, func() { device.addConflict("a", "ana"); device.report.AddConflict("a", "") }))
		require.Equal(t, []string{"1 file has a conflict"}, device.commit(delay, func() { device.showError = nil }))
		require.Empty(t, device.commit(delay, func() { device.conflicts[0].Copy.Path, device.report.Conflicts = "b", []status.Item{{Path: "b"}} }))

		// The report has the copy before the server does.
		require.Empty(t, device.commit(delay, func() { device.report.AddConflict("c", "") }))
		require.Len(t, device.commit(delay, func() { device.addConflict("c", "ana") }), 1)
		cancel()
		go Run(t.Context(), config)
		require.Empty(t, device.commit(delay, func() { device.addConflict("of colleagues", "cleo") }))

		require.Equal(t, []string{"9 conflicts need your decision"}, device.commit(listingInterval+delay, func() {
			for index := range 9 {
				device.addConflict(fmt.Sprint("unlisted", index, "/a"), "ana")
			}
		}))
		device.commit(0, func() { device.listingCount = 0 })
		for range 600 {
			require.Empty(t, device.commit(time.Second, func() {}))
		}
		device.commit(0, func() { require.LessOrEqual(t, device.listingCount, 11) })
	})
}

func TestFileNamesStayText(t *testing.T) {
	const name = "<a>]]>\"@$(id)`\n&"
	require.NotRegexp(t, "[<>\"$`\n]", escapeBody("windows", name))
	require.NotRegexp(t, "[<>\n]", escapeBody("linux", name))
}
