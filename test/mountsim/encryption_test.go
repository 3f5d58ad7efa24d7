package mountsim

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/device/masschange"
)

func TestEncryptionThatKeepsTheHeaderIsHeld(t *testing.T) {
	const fileCount, committedCount = 20, masschange.UnexaminedCount + masschange.AlarmCount - 1
	generateFrame := func() string {
		data := make([]byte, 4096)
		_, _ = rand.Read(data)
		return "\x89PNG\r\n\x1a\n" + string(data)
	}
	w := newWorld(t, 1, nil)
	ana := w.devices[0]
	for index := range fileCount {
		ana.mustWrite(fmt.Sprintf("%d.png", index), generateFrame())
	}
	expected := w.converge()
	for index := range fileCount {
		name, ciphertext := fmt.Sprintf("%d.png", index), generateFrame()
		if ana.mustWrite(name, ciphertext); index < committedCount {
			expected[name] = ciphertext
			w.waitUntilDelivered(ana)
		}
	}
	w.waitUntil("the rewrites are held", func() bool { return ana.GetProgress().HeldRewriteCount == fileCount-committedCount })
	require.Contains(t, fmt.Sprint(ana.GetProgress().Notices), "tessera restore")
	ana.restart(false, nil)
	w.waitUntil("the rewrites are still held", func() bool { return ana.GetProgress().BlockedCount == fileCount-committedCount })
	require.Equal(t, expected, w.readServerTree())
}
