//go:build browser

package browser

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var isMeasuring = flag.Bool("measure", false, "run TestMeasureInterface, which prints the times of listings and uploads")

func TestMeasureInterface(t *testing.T) {
	if !*isMeasuring {
		t.Skip("it needs -measure")
	}
	f := startFixture(t, localcluster.Options{Settings: map[string]string{"block.size": "4194304"}})
	openProject := func(t *testing.T, name string) project {
		p := f.openProject(t, name)
		_, err := chromedp.Call(p.ctx, network.Disable, struct{}{}) // Recording the request bodies would take most of an upload's time.
		require.NoError(t, err)
		return p
	}
	for _, entryCount := range []int{1000, 10_000, 100_000} {
		t.Run(fmt.Sprint("listing ", entryCount), func(t *testing.T) { measureListing(openProject(t, fmt.Sprint("Frames ", entryCount)), entryCount) })
	}
	t.Run("upload small", func(t *testing.T) { measureUpload(openProject(t, "Small"), 1000, 20_000) })
	t.Run("upload distant", func(t *testing.T) {
		p := f.openProject(t, "Distant")
		_, err := chromedp.Call(p.ctx, network.EmulateNetworkConditionsByRule, network.EmulateNetworkConditionsByRuleParams{
			MatchedNetworkConditions: []*network.Conditions{{Latency: 40, DownloadThroughput: -1, UploadThroughput: -1}},
		})
		require.NoError(t, err)
		measureUpload(p, 200, 20_000)
	})
	t.Run("upload large", func(t *testing.T) { measureUpload(openProject(t, "Large"), 1, 1_000_000_000) })
}

func measureSeconds(action func()) float64 {
	startTime := time.Now()
	action()
	return time.Since(startTime).Seconds()
}

func measureListing(p project, entryCount int) {
	operations := make([]api.Operation, entryCount)
	for index := range operations {
		operations[index] = api.Operation{Op: api.OpPut, Path: fmt.Sprintf("frames/frame %d.exr", index+1)}
	}
	p.openTab("locks")
	for batch := range slices.Chunk(operations, api.MaxOperationsPerCommit) {
		p.applyOperations(p.bob, batch...)
	}
	firstRows := measureSeconds(func() { p.openTab("files/frames") })
	sorted := firstRows + measureSeconds(func() { p.waitForNames("frame 1.exr", "frame 2.exr") })
	reversed := measureSeconds(func() {
		p.activateControl("Sort by Name")
		p.waitForNames(fmt.Sprintf("frame %d.exr", entryCount))
	})
	p.waitForText("Live")
	time.Sleep(2 * time.Second) // The page pauses after the refresh that follows its connection.
	updated := measureSeconds(func() {
		p.writeRemoteFile("frames/new", 0, "")
		p.waitForNames("new")
	})
	fmt.Printf("MEASURED %d entries: first rows %.2f s, sorted %.2f s, reversed %.2f s, live update %.2f s\n", entryCount, firstRows, sorted, reversed, updated)
}

func measureUpload(p project, fileCount, fileSize int) {
	directory := p.t.TempDir()
	for index := range fileCount {
		require.NoError(p.t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), testcluster.GenerateContent(fileCount+index, fileSize), 0o600))
	}
	p.waitForText("Live")
	seconds := measureSeconds(func() {
		p.dropPath(directory)
		p.waitUntil("document.querySelector('#uploads [role=status]').textContent === '%d saved'", fileCount)
	})
	fmt.Printf("MEASURED upload of %d files of %d bytes: %.2f s\n", fileCount, fileSize, seconds)
}
