package syncsim

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/flow"
	"github.com/tessera-drive/tessera/internal/device/ignore"
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/names"
)

const (
	simulatedBlockSize = 1024
	prefetchDirectory  = names.StateDirectory + "/prefetch"
	movieHeader        = "\x00\x00\x00\x14ftypqt  "
)

// AnnounceBlocks is not intercepted, because a timer may call it.
func (s interceptedServer) AnnounceBlocks(ctx context.Context, namespace api.NamespaceID, announcement api.Announcement) error {
	if s.device.isOffline || s.device.hasCrashed.Load() {
		return errUnreachable
	}
	err := s.Server.AnnounceBlocks(ctx, namespace, announcement)
	if w := s.device.world; err == nil {
		w.traceMutex.Lock()
		defer w.traceMutex.Unlock()
		w.announcements = append(w.announcements, announcement)
	}
	return err
}

// deliverAnnouncements passes the announcements so far to each connected device for which isDelivered returns true.
func (w *world) deliverAnnouncements(isDelivered func() bool) {
	for _, current := range w.devices {
		if isDelivered() && current.engine != nil && !current.isOffline {
			for _, announcement := range w.announcements {
				current.engine.DeliverAnnouncement(announcement)
			}
		}
	}
	w.announcements = nil
}

func (w *world) streamFor(duration time.Duration) {
	for range duration / roundDuration {
		w.runFor(roundDuration)
		w.deliverAnnouncements(func() bool { return true })
	}
}

func startStreamingWorld(t *testing.T, files snapshot, configure func(ben *device)) (w *world, simulated *server, ana, ben *device) {
	w, simulated = newSimulatedWorld(t, 2)
	ana, ben = w.devices[0], w.devices[1]
	ana.minStreamedSize, ben.minStreamedSize = 4*simulatedBlockSize, 4*simulatedBlockSize
	configure(ben)
	ana.writeFiles(files)
	ana.startClient()
	ben.startClient()
	w.runUntilSynced()
	return w, simulated, ana, ben
}

func generateBlocks(seed byte, blockCount int) string {
	data := make([]byte, blockCount*simulatedBlockSize)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

// writeOpenFile writes data at offset as an application that keeps the file open.
func (d *device) writeOpenFile(filePath string, offset int, data string) {
	file, err := d.disk.OpenWritable(filePath)
	require.NoError(d.world.t, err)
	require.NoError(d.world.t, d.disk.SetUsage(filePath, localfs.OpenForWriting))
	_, err = file.WriteAt([]byte(data), int64(offset))
	require.NoError(d.world.t, err)
	require.NoError(d.world.t, file.Sync())
	require.NoError(d.world.t, d.disk.SyncDirectory("."))
}

func (d *device) closeOpenFile(filePath string) {
	require.NoError(d.world.t, d.disk.SetUsage(filePath, localfs.Unused))
}

func (d *device) readPrefetches() snapshot {
	prefetches := d.takeSnapshot(prefetchDirectory)
	delete(prefetches, prefetchDirectory)
	return prefetches
}

func (d *device) countFetchedBlocks() *int {
	count := new(int)
	d.intercept = func(operation, _ string) error {
		if operation == "fetch" {
			*count++
		}
		return nil
	}
	return count
}

func (s *server) hasBlock(data string) bool {
	_, isStored := s.blocks.Load(block.Sum([]byte(data[:simulatedBlockSize])))
	return isStored
}

func TestARenderIsPrefetchedAndOnlyItsChangedBlocksFollowTheClose(t *testing.T) {
	content := movieHeader + generateBlocks(1, 40)[len(movieHeader):]
	for name, test := range map[string]struct {
		files           snapshot
		isPreallocated  bool
		finish          func(ana, ben *device) (finalPath, finalContent string)
		maxFetchedCount int
	}{
		"unchanged": {finish: func(_, _ *device) (string, string) { return "a.mov", content }},
		"over an earlier render": {
			files:  snapshot{"a.mov": movieHeader + generateBlocks(2, 50)},
			finish: func(_, _ *device) (string, string) { return "a.mov", content },
		},
		"preallocated": {isPreallocated: true, finish: func(_, _ *device) (string, string) { return "a.mov", content }},
		"renamed": {finish: func(ana, _ *device) (string, string) {
			ana.moveEntry("a.mov", "b.mov")
			return "b.mov", content
		}},
		"rewritten header": {maxFetchedCount: 1, finish: func(ana, _ *device) (string, string) {
			ana.writeOpenFile("a.mov", 20, "size")
			return "a.mov", content[:20] + "size" + content[24:]
		}},
		"index moved to the start": {maxFetchedCount: 2, finish: func(ana, _ *device) (string, string) {
			ana.writeOpenFile("a.mov", 20, "index"+content[20:])
			return "a.mov", content[:20] + "index" + content[20:]
		}},
		"index moved before the upload has caught up": {maxFetchedCount: 25, finish: func(ana, _ *device) (string, string) {
			final := content[:20] + "index" + content[20:] + generateBlocks(3, 20)
			ana.writeOpenFile("a.mov", 0, final)
			ana.intercept = func(operation, _ string) error {
				if operation != "upload" {
					return nil
				}
				ana.intercept = nil
				return errUnreachable // The stream pauses until after the hash.
			}
			return "a.mov", final
		}},
		"flipped bit in the prefetch": {maxFetchedCount: 1, finish: func(_, ben *device) (string, string) {
			for prefetchPath, data := range ben.readPrefetches() {
				damaged := []byte(data)
				damaged[5000] ^= 1
				require.NoError(t, ben.disk.AlterData(prefetchPath, damaged))
			}
			return "a.mov", content
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, ana, ben := startStreamingWorld(t, test.files, func(*device) {})
			seq, before := w.getSeq(), ben.takeSnapshot(".")
			if ana.writeFile("a.mov", ""); test.isPreallocated {
				ana.writeOpenFile("a.mov", 0, strings.Repeat("\x00", len(content)))
			}
			for offset := 0; offset < len(content); offset += 2560 {
				ana.writeOpenFile("a.mov", offset, content[offset:offset+2560])
				w.streamFor(200 * time.Millisecond)
			}
			w.streamFor(time.Second)
			require.Equal(t, []string{content}, slices.Collect(maps.Values(ben.readPrefetches())))
			require.Empty(t, ana.readPrefetches())
			require.Equal(t, seq, w.getSeq())
			require.Equal(t, before, ben.takeSnapshot("."))

			fetchedCount := ben.countFetchedBlocks()
			finalPath, finalContent := test.finish(ana, ben)
			ana.closeOpenFile(finalPath)
			require.Equal(t, snapshot{finalPath: finalContent}, w.requireConvergence())
			require.LessOrEqual(t, *fetchedCount, test.maxFetchedCount)
			require.Empty(t, ben.readPrefetches())
		})
	}
}

func TestAnUncommittedPrefetchIsDeleted(t *testing.T) {
	for name, abandon := range map[string]func(w *world, ana, ben *device){
		"the file is deleted":   func(w *world, ana, _ *device) { ana.removeEntry("a.mov"); w.streamFor(5 * time.Second) },
		"the file is truncated": func(w *world, ana, _ *device) { ana.writeFile("a.mov", ""); w.streamFor(time.Second) },
		"the sender crashes":    func(w *world, ana, _ *device) { ana.crashClient(); ana.stopClient(); w.streamFor(130 * time.Second) },
		"the receiver stops":    func(_ *world, _, ben *device) { ben.stopClient() },
		"other files fill the receiver's volume": func(w *world, _, ben *device) {
			ben.disk.FreeBytes = simulatedBlockSize
			w.streamFor(5 * time.Second)
		},
		"the receiver crashes": func(w *world, _, ben *device) {
			ben.crashClient()
			ben.stopClient()
			ben.startClient()
			w.streamFor(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, ana, ben := startStreamingWorld(t, nil, func(*device) {})
			ana.writeOpenFile("a.mov", 0, generateBlocks(1, 10))
			w.streamFor(time.Second)
			require.Len(t, ben.readPrefetches(), 1)
			abandon(w, ana, ben)
			require.Empty(t, ben.readPrefetches())
			require.Empty(t, ben.takeSnapshot("."))
			require.Zero(t, w.getSeq())
		})
	}
}

func TestNothingOfAnIgnoredOrHoldableFileIsStreamed(t *testing.T) {
	w, simulated, ana, _ := startStreamingWorld(t, snapshot{ignore.FileName: "*.cache\n", "notes.txt": "text", "old.mov": movieHeader}, func(*device) {})
	for index, filePath := range []string{"a.cache", "notes.txt", "old.mov", "late.mov"} {
		content := generateBlocks(byte(index), 10)
		if ana.writeOpenFile(filePath, 0, content); filePath == "late.mov" {
			ana.writeFile(ignore.FileName, "*.cache\nlate.mov\n")
		}
		w.streamFor(5 * time.Second)
		require.False(t, simulated.hasBlock(content[5*simulatedBlockSize:]), filePath)
	}
	first, second := generateBlocks(10, 10), generateBlocks(11, 10)
	ana.writeOpenFile("b.mov", 0, first)
	w.streamFor(time.Second)
	require.True(t, simulated.hasBlock(first))
	ana.moveEntry("b.mov", "b.cache")
	ana.writeOpenFile("b.cache", len(first), second)
	w.streamFor(5 * time.Second)
	require.False(t, simulated.hasBlock(second))
}

func TestAScratchFileIsStreamedOnlyThreeTimes(t *testing.T) {
	w, simulated, ana, _ := startStreamingWorld(t, nil, func(*device) {})
	for index := range 5 {
		content := generateBlocks(byte(index), 10)
		ana.writeOpenFile("scratch", 0, content)
		w.streamFor(time.Second)
		require.Equal(t, index < 3, simulated.hasBlock(content), "version %d", index)
		ana.writeFile("scratch", "")
		w.streamFor(time.Second)
	}
}

func TestADevicePrefetchesOnlyWhatItWouldDownloadAndWhatFits(t *testing.T) {
	for name, test := range map[string]struct {
		configure    func(ben *device)
		expectedSize int
	}{
		"excluded":     {configure: func(ben *device) { ben.options.ExcludedPaths = []string{"renders"} }},
		"not selected": {configure: func(ben *device) { ben.options.OnlyPaths = []string{"audio"} }},
		"stubs":        {configure: func(ben *device) { ben.isOnDemand = true }},
		"little space": {configure: func(ben *device) { ben.disk.FreeBytes = 8 * simulatedBlockSize }, expectedSize: 4 * simulatedBlockSize},
	} {
		t.Run(name, func(t *testing.T) {
			w, _, ana, ben := startStreamingWorld(t, nil, test.configure)
			require.NoError(t, ana.disk.MakeDirectory("renders"))
			ana.writeOpenFile("renders/a.mov", 0, generateBlocks(1, 10))
			w.runFor(time.Second)
			w.streamFor(time.Second)
			require.Len(t, strings.Join(slices.Collect(maps.Values(ben.readPrefetches())), ""), test.expectedSize)
		})
	}
}

func TestAPinnedDirectoryOfADriveIsPrefetched(t *testing.T) {
	w, _, ana, ben := startStreamingWorld(t, snapshot{"renders/notes": "text"}, func(ben *device) { ben.isOnDemand = true })
	require.NoError(t, ben.engine.SetPinned("renders", true))
	w.runUntilSynced()
	content := generateBlocks(1, 10)
	ana.writeOpenFile("renders/a.mov", 0, content)
	w.streamFor(time.Second)
	fetchedCount := ben.countFetchedBlocks()
	ana.closeOpenFile("renders/a.mov")
	require.Equal(t, content, w.requireConvergence()["renders/a.mov"])
	require.Nil(t, ben.findPlaceholder("renders/a.mov"))
	require.Zero(t, *fetchedCount)
	require.Empty(t, ben.readPrefetches())
}

func TestASyncedSubdirectoryPrefetchesOnlyItsOwnFiles(t *testing.T) {
	w, _ := newSimulatedWorld(t, 2)
	ana, ben := w.devices[0], w.devices[1]
	ana.minStreamedSize, ben.minStreamedSize = 4*simulatedBlockSize, 4*simulatedBlockSize
	ana.writeFiles(snapshot{"job/notes": "text", "other/notes": "text"})
	ana.startClient()
	w.runFor(time.Second)
	ben.rootID = w.statFile("job").FileID
	ben.startClient()
	w.runUntilSynced()
	for _, hasParentID := range []bool{true, false} { // An import names no parent.
		seed := byte(2 * len(ben.readPrefetches()))
		for index, directory := range []string{"job", "other"} {
			filePath := fmt.Sprintf("%s/%d.mov", directory, seed)
			ana.writeOpenFile(filePath, 0, generateBlocks(seed+byte(index), 10))
			w.runFor(time.Second)
			for announcementIndex := range w.announcements {
				if announcement := &w.announcements[announcementIndex]; !hasParentID {
					announcement.ParentID, announcement.Path = 0, filePath
				}
			}
			w.streamFor(time.Second)
		}
	}
	require.ElementsMatch(t, []string{generateBlocks(0, 10), generateBlocks(2, 10)}, slices.Collect(maps.Values(ben.readPrefetches())))
}

// runRenderOperation writes, closes, renames or deletes a render, or damages a prefetch. closedContents receives each content that was closed.
func (r *randomRun) runRenderOperation(current *device, closedContents map[string]bool) {
	filePath := current.name + pickElement(r, []string{"-a.mov", "-b.mov"})
	content := current.readFile(filePath)
	r.contentCount++
	chunk := string(slices.Repeat([]byte{byte(r.contentCount), byte(r.contentCount >> 8), 1}, 1+r.random.IntN(2000)))
	kind := pickElement(r, []string{"append", "append", "append", "append", "append", "overwrite", "insert", "truncate", "close", "rename", "delete", "damage"})
	switch current.traceEvent("USER %s %s", kind, filePath); {
	case kind == "damage":
		for prefetchPath, data := range current.readPrefetches() {
			require.NoError(r.t, current.disk.AlterData(prefetchPath, []byte(strings.ReplaceAll(data, "\x01\x01", "\x01\x03"))))
		}
	case content == "":
		current.writeOpenFile(filePath, 0, movieHeader+chunk)
	case kind == "append":
		current.writeOpenFile(filePath, len(content), chunk)
	case kind == "overwrite":
		current.writeOpenFile(filePath, len(movieHeader), chunk)
	case kind == "insert":
		current.writeOpenFile(filePath, len(movieHeader), chunk+content[len(movieHeader):])
	case kind == "truncate":
		require.NoError(r.t, current.disk.SetUsage(filePath, localfs.OpenForWriting))
		current.writeFile(filePath, movieHeader)
	case kind == "close":
		current.closeOpenFile(filePath)
		closedContents[content] = true
	case kind == "rename":
		current.moveEntry(filePath, current.name+"-final.mov")
	default:
		current.removeEntry(filePath)
	}
	require.NoError(r.t, current.disk.SyncDirectory("."))
}

func TestRandomRendersShowOnlyClosedContentAndLeaveNoPrefetch(t *testing.T) {
	runSeeds(t, func(r *randomRun) {
		closedContents := map[string]bool{}
		r.writers, r.isUserBetweenSteps = r.devices, true
		r.userOperation = func(current *device) {
			r.runRenderOperation(current, closedContents)
			r.deliverAnnouncements(func() bool { return r.drawChance(0.9) })
		}
		for _, current := range r.devices {
			current.minStreamedSize = 4 * simulatedBlockSize
		}
		r.runEvents()
		expected := snapshot{}
		for _, current := range r.devices {
			for filePath, content := range current.takeSnapshot(".") {
				if strings.HasPrefix(filePath, current.name+"-") {
					current.closeOpenFile(filePath)
					expected[filePath], closedContents[content] = content, true
				} else {
					require.True(r.t, closedContents[content], "%s has a content of %s that was never closed", current.name, filePath)
				}
			}
		}
		r.streamFor(time.Second)
		require.Equal(r.t, expected, r.requireConvergence())
		for filePath := range expected {
			for _, content := range r.readHistory(filePath) {
				require.True(r.t, closedContents[content], "a revision of %s was never closed", filePath)
			}
		}
		r.now = r.now.Add(3 * time.Minute)
		r.runFor(time.Second)
		for _, current := range r.devices {
			require.Empty(r.t, current.readPrefetches(), current.name)
		}
	}, 318)
}

func TestStreamedFramesHaveThePriorityOfTheirSequence(t *testing.T) {
	const frameCount, frameBlockCount, projectBlockCount = 5, 6, 8
	w, _, ana, _ := startStreamingWorld(t, snapshot{"render/notes": "text"}, func(*device) {})
	transferSizes := map[string]int64{} // By the data of the block.
	ana.onUpload = func(ctx context.Context, blocks []block.Block) {
		for _, uploaded := range blocks {
			transferSizes[string(uploaded.Data)] = flow.GetTransferSize(ctx)
		}
	}
	contents := snapshot{"render/shot.blend": generateBlocks(frameCount, projectBlockCount)}
	for index := range byte(frameCount) {
		contents[fmt.Sprintf("render/%04d.exr", index)] = generateBlocks(index, frameBlockCount)
	}
	for _, filePath := range slices.Sorted(maps.Keys(contents)) {
		ana.writeFile(filePath, "")
		ana.writeOpenFile(filePath, 0, contents[filePath])
	}
	w.streamFor(5 * time.Second) // The files stay open, so only their streams upload.
	for filePath, content := range contents {
		expectedBlockCount := frameCount * frameBlockCount
		if strings.HasSuffix(filePath, ".blend") {
			expectedBlockCount = projectBlockCount
		}
		require.EqualValues(t, expectedBlockCount*simulatedBlockSize, transferSizes[content[:simulatedBlockSize]], filePath)
	}
}
