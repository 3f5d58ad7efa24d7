package service

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/godbus/dbus/v5"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// desktop is the notification server of a private session bus.
type desktop struct {
	mutex    sync.Mutex
	messages []string
}

func (d *desktop) Notify(_ string, _ uint32, _, title, body string, _ []string, _ map[string]dbus.Variant, _ int32) (uint32, *dbus.Error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.messages = append(d.messages, title+"\n"+body)
	return uint32(len(d.messages)), nil
}

func (d *desktop) waitForMessages(t *testing.T, count int) (messages []string) {
	t.Helper()
	testcluster.WaitUntil(t, fmt.Sprint(count, " notifications are shown"), func() bool {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		messages = slices.Clone(d.messages)
		return len(messages) >= count
	})
	require.Len(t, messages, count)
	return messages
}

// busConfig has no service directories, so the bus starts no program.
const busConfig = `<busconfig><type>session</type><listen>unix:abstract=tessera-test-%x</listen><policy context="default">
<allow send_destination="*"/><allow receive_sender="*"/><allow own="*"/></policy></busconfig>`

func startDesktop(t *testing.T, l *laptop) *desktop {
	if _, err := exec.LookPath("dbus-daemon"); err != nil {
		prerequisite.ReportMissing(t, "dbus-daemon is not installed")
	}
	l.writeFile("bus.conf", fmt.Sprintf(busConfig, rand.Uint64()))
	daemon := localcluster.NewChildCommand(t.Context(), "dbus-daemon", "--nofork", "--print-address", "--config-file", l.getPath("bus.conf"))
	output, err := daemon.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, daemon.Start())
	t.Cleanup(func() { _, _ = daemon.Process.Kill(), daemon.Wait() })
	address, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	address = strings.TrimSpace(address)
	l.environment = append(l.environment, "DBUS_SESSION_BUS_ADDRESS="+address)

	connection, err := dbus.Connect(address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	server := &desktop{}
	require.NoError(t, connection.Export(server, "/org/freedesktop/Notifications", "org.freedesktop.Notifications"))
	_, err = connection.RequestName("org.freedesktop.Notifications", dbus.NameFlagDoNotQueue)
	require.NoError(t, err)
	return server
}

// waitUntilRecorded waits until count notifications are on disk, so that a restart cannot fall between showing and recording one.
func (l *laptop) waitUntilRecorded(namespace api.NamespaceID, count int) {
	testcluster.WaitUntil(l.t, "the notifications are recorded", func() bool {
		var state struct {
			Keys map[api.NamespaceID][]string `json:"keys"`
		}
		return atomicfile.ReadJSON(l.getPath(".config/tessera/service/notified.json"), &state) == nil && len(state.Keys[namespace]) == count
	})
}

var notificationScenarios = map[string]func(*testing.T, *laptop){
	"Notifications": func(t *testing.T, l *laptop) {
		screen, ben := startDesktop(t, l), l.cluster.CreateDevice("ben", "laptop")
		namespace := l.cluster.CreateNamespace(l.Client, "films", "ben")
		l.runCLI(0, "sync", "films", "films", "--background")
		const name = "<b>cut & $(id) %s.txt"
		l.writeFile("films/"+name, "ours")
		writeRemoteFile(t, ben, namespace, name, "theirs")
		l.startService()
		message := screen.waitForMessages(t, 1)[0]
		require.Contains(t, message, "1 file has a conflict\nIn films: &lt;b&gt;cut &amp; $(id) %s (conflict")
		require.Contains(t, message, "Changed by you and by ben.")
		l.waitUntilRecorded(namespace, 1)

		l.killService()
		for index := range 5 {
			path := fmt.Sprint("take", index)
			superseded, err := l.WriteFile(t.Context(), namespace, path, 0, []byte("ours"))
			require.NoError(t, err)
			saveOverRevision(t, ben, namespace, path, superseded.Revision)
		}
		l.startService()
		message = screen.waitForMessages(t, 2)[1]
		require.Contains(t, message, "5 saves may lack a change\nIn films: take")
		require.Contains(t, message, "and 2 more. Saved by ben over a change by you.")
		l.waitUntilRecorded(namespace, 6)
		screen.waitForMessages(t, 2)
	},
}

func saveOverRevision(t *testing.T, device testcluster.Device, namespace api.NamespaceID, path string, revision api.Seq) {
	_, content, err := device.UploadFile(t.Context(), namespace, strings.NewReader("theirs"), 6, nil)
	require.NoError(t, err)
	operation := api.Operation{Op: api.OpPut, Path: path, BaseRevision: revision, SupersededRevision: revision}
	operation.Blocks = content.Blocks
	_, err = device.Apply(t.Context(), namespace, operation)
	require.NoError(t, err)
}
