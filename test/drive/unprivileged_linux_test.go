package drive

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// dropPrivileges makes the commands and scripts of d run as the user nobody. The test itself can then not use the drive.
func (d *device) dropPrivileges() {
	const nobodyID = 65534
	if os.Getuid() != 0 {
		return
	} else if info, err := os.Stat("/dev/fuse"); err != nil || info.Mode()&0o006 != 0o006 {
		d.t.Skip("other users cannot open /dev/fuse") // That is the host's policy, and nothing that CI can install.
	}
	executable, caFile := filepath.Join(d.home, "tessera"), filepath.Join(d.home, "ca.crt")
	for source, target := range map[string]string{d.cluster.Executable: executable, d.cluster.CAFile: caFile} {
		require.NoError(d.t, exec.Command("install", source, target).Run())
	}
	require.NoError(d.t, os.Chmod(filepath.Dir(d.home), 0o755))
	require.NoError(d.t, os.Chown(d.home, nobodyID, nobodyID))
	d.prepareCommand = func(command *exec.Cmd) {
		if command.Path == d.cluster.Executable {
			command.Path = executable
		}
		command.Dir, command.Env = d.home, append(command.Env, "TESSERA_CA_FILE="+caFile, "HOME="+d.home)
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}, Pdeathsig: syscall.SIGKILL}
	}
}

// testUnprivilegedUser covers the permission checks that root bypasses.
func testUnprivilegedUser(t *testing.T, ana, ben *device) {
	for _, name := range []string{"locked", "protected", "truncated", "unreadable"} {
		ben.saveRemoteFile(name, name)
	}
	_, err := ben.Lock(t.Context(), ben.namespace, "locked")
	require.NoError(t, err)
	ana.dropPrivileges()
	ana.startDrive()
	testcluster.WaitUntil(t, "the locked file is read-only", func() bool { return ana.runShell("test -w locked || echo read-only") != "" })
	require.Equal(t, 3, strings.Count(ana.runShell("chmod 444 protected; cat protected; ! tee locked protected < /dev/null; ! truncate -s 0 protected"), "Permission denied"))
	require.Equal(t, "400 10\n", ana.runShell("chmod 0 unreadable; ls > /dev/null; stat -c '%a %s' unreadable"))
	requireCoherentWrites(ana)
	ana.runShell("printf new > truncated; (umask 222; printf read-only > created); mkdir -m 555 closed")
	ana.runCLI(0, "status", ana.mountpoint, "--wait")
	ben.requireRemoteFiles(map[string]string{
		"locked": "locked", "protected": "protected", "unreadable": "unreadable", "truncated": "new", "created": "read-only", "growing": "fourthfifth",
	})
	ana.stopDrive()
}

// requireCoherentWrites reads the file "growing" during and between its writes, which use each way in which the kernel moves bytes.
func requireCoherentWrites(d *device) {
	require.Equal(d.t, "first firstsecond FIRSTsecond third fourthfifth ", d.runShell(`show() { cat growing; printf ' '; }
		exec 3> growing; printf first >&3; show; printf second >&3; show; exec 3>&-
		printf FIRST 1<> growing; show
		exec 3< growing; printf third > growing; show; exec 3<&-
		printf fourth > growing; printf fifth >> growing; show`))
}
