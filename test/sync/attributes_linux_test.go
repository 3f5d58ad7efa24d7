package sync

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tessera-drive/tessera/internal/device/status"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
)

func (d *device) setAttribute(path, name string, value []byte) {
	if err := unix.Setxattr(filepath.Join(d.root, path), name, value, 0); err != nil {
		prerequisite.ReportMissing(d.t, "cannot set %s: %v", name, err)
	}
}

func (d *device) getAttribute(path, name string) string {
	value := make([]byte, 256)
	length, _ := unix.Getxattr(filepath.Join(d.root, path), name, value)
	return string(value[:max(0, length)])
}

// encodeACL returns the ACL u::rwx,u:1234:rwx,g::r-x,m::rwx,o::--- in the kernel's format.
func encodeACL() []byte {
	encoded := binary.LittleEndian.AppendUint32(nil, 2)
	for _, entry := range [][3]uint32{{1, 7, 0}, {2, 7, 1234}, {4, 5, 0}, {16, 7, 0}, {32, 0, 0}} {
		encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(encoded, entry[0]|entry[1]<<16), entry[2])
	}
	return encoded
}

func skipUnlessRoot(t *testing.T) {
	if os.Getuid() != 0 {
		prerequisite.ReportMissing(t, "changing the group of a file needs root")
	}
}

var attributeScenarios = map[string]scenario{
	"local attributes survive a remote edit": func(t *testing.T, ana, ben *device) {
		skipUnlessRoot(t)
		ana.runShell("mkdir -p p.logicx/d; echo r1 > f; echo r1 > p.logicx/d/f")
		ana.syncOnce(0)
		ben.syncOnce(0)
		paths := []string{"f", "p.logicx", "p.logicx/d", "p.logicx/d/f"}
		for _, path := range paths {
			ben.setAttribute(path, "user.label", []byte(path))
		}
		ben.runShell("chown -R 1234:4321 *; chmod 2750 p.logicx; chmod 700 p.logicx/d; chmod 640 f p.logicx/d/f")
		script := "stat -c '%n %a %u %g' " + strings.Join(paths, " ")
		expected := ben.runShell(script)
		ana.runShell("echo r2 > f; echo r2 > p.logicx/d/f")
		ana.syncOnce(0)
		ben.syncOnce(0)
		require.Equal(t, ana.describeTree(), ben.describeTree())
		require.Equal(t, expected, ben.runShell(script))
		for _, path := range paths {
			require.Equal(t, path, ben.getAttribute(path, "user.label"))
		}
	},
	"downloads inherit the group and default ACL of their directory": func(t *testing.T, ana, ben *device) {
		skipUnlessRoot(t)
		ben.runShell("mkdir d; chgrp 4321 d; chmod g+s d")
		ben.setAttribute("d", "system.posix_acl_default", encodeACL())
		script := "mkdir -p d/%[1]s.logicx/e; cd d; touch %[1]s %[1]s.logicx/e/f"
		ana.runShell(fmt.Sprintf(script, "remote"))
		ben.runShell(fmt.Sprintf(script, "local"))
		ana.syncOnce(0)
		ben.syncOnce(0)
		for _, suffix := range []string{"", ".logicx", ".logicx/e", ".logicx/e/f"} {
			require.Equal(t, ben.runShell("stat -c '%a %g' d/local"+suffix), ben.runShell("stat -c '%a %g' d/remote"+suffix), suffix)
			for _, name := range []string{"system.posix_acl_access", "system.posix_acl_default"} {
				require.Equal(t, ben.getAttribute("d/local"+suffix, name), ben.getAttribute("d/remote"+suffix, name), suffix)
			}
		}
	},
	"holes of a sparse file stay unallocated": func(t *testing.T, ana, ben *device) {
		ana.runShell("echo head > f; truncate -s 30M f; echo middle >> f; truncate -s 64M f; truncate -s 1M small")
		ana.syncOnce(0)
		ben.syncOnce(0)
		require.Equal(t, ana.describeTree(), ben.describeTree())
		for _, name := range []string{"f", "small"} {
			var stat unix.Stat_t
			require.NoError(t, unix.Stat(filepath.Join(ben.root, name), &stat))
			require.Less(t, stat.Blocks*512, int64(512<<10), name)
		}
	},
	"import renames nothing in its source": func(t *testing.T, ana, ben *device) {
		ana.runShell("mkdir Audio audio; echo 1 > Audio/a; echo 2 > audio/b; echo 3 > audio/B")
		expected := ana.describeTree()
		ana.syncOnce(3)
		paths, seq := ana.listRemotePaths(), ana.getSeq()
		require.Len(t, paths, 5)
		require.Equal(t, status.Synced, ana.getStatus().State)
		ana.syncOnce(0)
		ana.runShell("rm -r .tessera") // Like a read-only source, which keeps no state.
		ana.syncOnce(0)
		require.Equal(t, seq, ana.getSeq())
		require.Equal(t, expected, ana.describeTree())
		ben.syncOnce(0)
		require.Equal(t, "1\n2\n3\n", ben.runShell("cat */* | sort"))
		ana.runShell("echo 4 > audio/b")
		ana.syncOnce(0)
		require.ElementsMatch(t, paths, ana.listRemotePaths())
		startBoth(ana, ben)
		require.Equal(t, "1\n3\n4\n", ben.runShell("cat */* | sort"))
	},
	"read-only directory is imported": func(t *testing.T, ana, ben *device) {
		ana.runShell("mkdir -p ../card/d; echo r1 > ../card/d/f")
		ana.bindMount("../card", ".")
		require.NoError(t, unix.Mount("", ana.root, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY, ""))
		ben.runShell("mkdir d; echo r1 > d/other")
		ben.syncOnce(0)
		ana.syncOnce(0)
		ana.syncOnce(0)
		require.Equal(t, 1, ana.countRevisions("d/f"))
		require.Equal(t, "d\n", ana.runShell("ls -A"))
	},
	"polling uses no inotify instance and too many directories are refused": func(t *testing.T, ana, _ *device) {
		ana.startSync("--poll")
		ana.waitForState(status.Synced)
		require.NotContains(t, ana.runShell(fmt.Sprintf("ls -l /proc/%d/fd || true", ana.process.Process.Pid)), "anon_inode:inotify")
		var arguments []string
		for index := range 1100 {
			arguments = append(arguments, fmt.Sprint("n", index), fmt.Sprint(ana.root, index))
		}
		require.Contains(t, ana.syncOnce(2, arguments...), "at most")
	},
}
