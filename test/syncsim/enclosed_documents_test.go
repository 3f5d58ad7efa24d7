package syncsim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewPackageAtTheFormerPathOfItsOwnMemberIsCommitted(t *testing.T) {
	for _, operationLimit := range []int{0, 1} {
		t.Run(fmt.Sprint("operation limit ", operationLimit), func(t *testing.T) {
			w, _ := newSimulatedWorld(t, 2)
			w.devices[1].maxPackageOperationCount = operationLimit
			ana, ben := w.startWithFiles(snapshot{"deck.key/index": "r1", "outer.key/index": "outer"})
			ben.writeFile("deck.key/index", "r2")
			w.requireConvergence()
			ana.moveEntry("deck.key", "outer.key/deck.key")
			w.requireConvergence()
			w.editOffline(func() {
				ana.removeEntry("outer.key")
				ben.writeFile("deck.key/index", "new")
				ben.writeFile("outer.key/index", "edited")
				ben.moveEntry("outer.key", "deck.key/outer.key")
			}, ben)
			expected := snapshot{"deck.key/index": "new", "deck.key/outer.key/index": "edited", "deck.key/outer.key/deck.key/index": "r2"}
			require.Equal(t, expected, w.requireConvergence())
		})
	}
}
