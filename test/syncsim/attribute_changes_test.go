package syncsim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/readbase"
)

// changeAttributes runs change, and reports its events as the real tracker does for chmod and utimes.
func (d *device) changeAttributes(change func() error) {
	firstIndex := len(d.accesses.events)
	require.NoError(d.world.t, change())
	for index := firstIndex; index < len(d.accesses.events); index++ {
		d.accesses.events[index].Kind = readbase.AttributesChanged
	}
}

func (d *device) touchFile(filePath string) {
	d.changeAttributes(func() error { return d.disk.SetModifiedTime(filePath, d.world.now.UnixNano()) })
}

func TestChangeOfAttributesCommitsNoDamage(t *testing.T) {
	runVariants(t, snapshot{"cut": "r1"}, map[string]func(ben *device){
		"chmod":  func(ben *device) { ben.changeAttributes(func() error { return ben.disk.SetPermissions("cut", 0o664) }) },
		"utimes": func(ben *device) { ben.touchFile("cut") },
		"utimes around a scan": func(ben *device) {
			ben.touchFile("cut")
			ben.runStep()
			ben.touchFile("cut")
		},
		"executable bit while stopped": func(ben *device) {
			ben.stopClient()
			require.NoError(t, ben.disk.SetPermissions("cut", 0o755))
			ben.startClient()
		},
	}, func(t *testing.T, w *world, _, ben *device, change func(*device)) {
		require.NoError(t, ben.disk.AlterData("cut", []byte("xx")))
		change(ben)
		require.Equal(t, snapshot{"cut": "r1", formatCopyName("cut", "ben", ""): "xx"}, w.requireConvergence())
		w.requireTurnsWithoutConflict("cut")
	})
}

func TestWriteBesideAChangeOfAttributesIsAnEdit(t *testing.T) {
	orders := map[string]string{} // Of touches, writes and steps.
	for _, order := range []string{"wt", "tw", "twt", "wst", "tswt", "tswst", "twst"} {
		orders[order] = order
	}
	runVariants(t, snapshot{"cut": "r1"}, orders, func(t *testing.T, w *world, _, ben *device, order string) {
		for _, operation := range order {
			map[rune]func(){'t': func() { ben.touchFile("cut") }, 'w': func() { ben.writeFile("cut", "r2") }, 's': ben.runStep}[operation]()
		}
		require.Equal(t, snapshot{"cut": "r2"}, w.requireConvergence())
	})
}

func TestOnlyAReadMakesARevisionTheBase(t *testing.T) {
	setModifiedTime := func(ben *device) { require.NoError(t, ben.disk.SetModifiedTime("poster", 1)) } // Its event is that of a write.
	type variant struct {
		access   func(ben *device)
		expected string
	}
	runVariants(t, snapshot{"poster": "r1"}, map[string]variant{
		"touch":                 {func(ben *device) { ben.touchFile("poster") }, "ana"},
		"touch and read":        {func(ben *device) { ben.touchFile("poster"); ben.runStep(); ben.editFile("poster", "draft") }, "ben"},
		"new mtime":             {setModifiedTime, "ana"},
		"new mtime and read":    {func(ben *device) { setModifiedTime(ben); ben.loadFile("poster") }, "ben"},
		"new mtime, later read": {func(ben *device) { setModifiedTime(ben); ben.world.runFor(time.Second); ben.loadFile("poster") }, "ben"},
	}, func(t *testing.T, w *world, ana, ben *device, current variant) {
		ben.loadFile("poster")
		ana.editFile("poster", "ana")
		w.requireConvergence()
		current.access(ben)
		w.requireConvergence()
		ben.writeFile("poster", "ben")
		require.Equal(t, current.expected, w.requireConvergence()["poster"])
		w.requireTurnsWithoutConflict("poster")
	})
}
