package sync

import (
	"errors"
	"flag"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

var windowsClient = flag.String("windows-client", "", "the tessera.exe that TestWindowsClient runs under Wine, beside a build of testdata/writer")

// toWindowsPath returns the name that Wine has for an absolute path.
func toWindowsPath(path string) string { return "Z:" + strings.ReplaceAll(path, "/", `\`) }

// TestWindowsClient gives ben the Windows client. Wine 8.0 has no Unix sockets, so the scenarios do not ask a running client for its status.
func TestWindowsClient(t *testing.T) {
	if *windowsClient == "" {
		t.Skip("run scripts/test-windows")
	}
	winePath, err := exec.LookPath("wine")
	require.NoError(t, err)
	cluster := testcluster.Start(t, localcluster.Options{})
	for name, run := range windowsScenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ana, ben := createDevices(t, cluster)
			ben.prepareCommand = func(command *exec.Cmd) {
				for index, argument := range command.Args {
					if filepath.IsAbs(argument) {
						command.Args[index] = toWindowsPath(argument)
					}
				}
				command.Path, command.Args = winePath, append([]string{winePath, *windowsClient}, command.Args[1:]...)
				command.Env = append(command.Env, "LC_ALL=C.UTF-8")
			}
			run(t, ana, ben)
		})
	}
}

const listFilesScript = `find . -name .tessera -prune -o -type f -exec sha256sum {} + -o -type d -print | sort`

// syncInTurn runs each device once, and requires equal names and bytes.
func syncInTurn(devices ...*device) {
	devices[0].t.Helper()
	for _, d := range devices {
		d.syncOnce(0)
	}
	require.Equal(devices[0].t, devices[0].runShell(listFilesScript), devices[1].runShell(listFilesScript))
}

// startWindowsWriter returns once a Windows program has fileNames open. closeFiles makes it append text to each and exit.
func (d *device) startWindowsWriter(fileNames ...string) (closeFiles func(text string)) {
	program := exec.CommandContext(d.t.Context(), "wine", append([]string{filepath.Join(filepath.Dir(*windowsClient), "writer.exe")}, fileNames...)...)
	program.Dir = d.root
	input, err := program.StdinPipe()
	require.NoError(d.t, err)
	require.NoError(d.t, program.Start())
	d.waitForFile("ready")
	return func(text string) {
		_, err := io.WriteString(input, text)
		require.NoError(d.t, errors.Join(err, input.Close(), program.Wait()))
	}
}

var windowsScenarios = map[string]scenario{
	"changes travel both ways": func(t *testing.T, ana, ben *device) {
		for _, pair := range [][]*device{{ana, ben}, {ben, ana}} {
			for _, script := range []string{
				"mkdir -p a/b empty; head -c 9000000 /dev/urandom > a/b/clip; echo 1 > a/notes; echo 1 > 'Größe 日本.txt'; : > zero",
				"echo 2 >> a/notes; echo 2 >> a/b/clip; echo 2 > saved; mv saved zero",
				"mv a/notes a/NOTES; mv a/b moved; rmdir empty",
				"mv a/NOTES swap; mv zero a/NOTES; mv swap zero",
				"rm -r moved zero; mkdir zero; echo 3 > moved",
				"rm -r ./*",
			} {
				pair[0].runShell(script)
				syncInTurn(pair...)
				seq := ana.getSeq()
				pair[1].syncOnce(0)
				require.Equal(t, seq, ana.getSeq(), "the receiver committed after %q", script)
			}
		}
	},
	"mtimes arrive and an edit keeps the executable bit": func(t *testing.T, ana, ben *device) {
		ana.runShell("echo 1 > tool; chmod +x tool; touch -d '2020-02-03 04:05:06.123456789' tool")
		syncInTurn(ana, ben)
		require.Equal(t, ana.runShell("date -r tool +%s.%7N"), ben.runShell("date -r tool +%s.%7N"))
		ben.runShell("echo 2 >> tool")
		syncInTurn(ben, ana)
		ana.runShell("test -x tool")
		require.Equal(t, 2, ana.countRevisions("tool"))
	},
	"concurrent edits keep both versions": func(t *testing.T, ana, ben *device) {
		ana.runShell("echo 1 > cut.txt; mkdir p.fcpbundle; echo 1 > p.fcpbundle/x; echo 1 > p.fcpbundle/y")
		syncInTurn(ana, ben)
		ana.runShell("echo ana > p.fcpbundle/x")
		syncInTurn(ana, ben)
		ana.runShell("echo ana > cut.txt; echo ana2 > p.fcpbundle/x")
		ben.runShell("echo ben > cut.txt; echo ben > p.fcpbundle/y")
		ana.syncOnce(0)
		ben.syncOnce(3)
		syncInTurn(ana, ben)
		require.Equal(t, "ben\nana\nana\nben\nana2\n1\n", ana.runShell("cat cut\\ * cut.txt p\\ */? p.fcpbundle/?"))
	},
	"forbidden names are blocked and stay on the server": func(t *testing.T, ana, ben *device) {
		ana.runShell(`for name in 'a:b' CON 'nul.txt' 'dot.' 'space ' 'what?' 'back\slash' '..\outside' valid; do echo 1 > "$name"; done`)
		ana.syncOnce(0)
		seq := ana.getSeq()
		ben.syncOnce(1)
		ben.syncOnce(1)
		require.Equal(t, "valid\n", ben.runShell("ls"))
		require.Equal(t, "root\n", ben.runShell("ls .."))
		require.Equal(t, seq, ana.getSeq())
	},
	"a symlink that cannot be created stays on the server": func(t *testing.T, ana, ben *device) {
		ana.runShell("echo 1 > target; ln -s target link")
		ana.syncOnce(0)
		seq := ana.getSeq()
		for range 2 {
			require.Contains(t, ben.syncOnce(1), "blocked  link")
		}
		require.Equal(t, "1\n", ben.runShell("cat target"))
		require.Equal(t, seq, ana.getSeq())
	},
	"a file that a program has open is replaced after its close": func(t *testing.T, ana, ben *device) {
		ana.runShell("echo 1 > cut; echo 1 > deleted")
		syncInTurn(ana, ben)
		closeFiles := ben.startWindowsWriter("cut", "deleted")
		ana.runShell("echo 2 > cut; rm deleted; echo 2 > other")
		ana.syncOnce(0)
		ben.startSync()
		ben.waitForFile("other")
		require.Equal(t, "1\n1\n", ben.runShell("cat cut deleted"))
		closeFiles("")
		testcluster.WaitUntil(t, "the changes arrive", func() bool { return ben.runShell("cat cut; ls") == "2\ncut\nother\nready\n" })
	},
	"a running client delivers and survives being killed": func(t *testing.T, ana, ben *device) {
		ana.startSync()
		ben.startSync()
		ana.runShell("head -c 30000000 /dev/urandom > clip; echo 1 > from-ana")
		ben.waitForFile("from-ana")
		ben.killSync()
		ben.runShell("echo 1 > while-stopped")
		ben.startSync()
		ana.waitForFile("while-stopped")
		ben.runShell("echo 1 > from-ben")
		ana.waitForFile("from-ben")
		ben.waitForFile("clip")
		require.Equal(t, ana.runShell(listFilesScript), ben.runShell(listFilesScript))
	},
	"put and get accept a path with a drive letter": func(t *testing.T, _, ben *device) {
		ben.runShell("head -c 5000000 /dev/urandom > sent")
		remote := ben.namespace.String() + ":job/clip"
		ben.runCLI(0, "put", ben.root+"/sent", remote)
		ben.runCLI(0, "get", remote, ben.root+"/received")
		ben.runShell("cmp sent received")
	},
	"a file is not uploaded while a program writes it": func(t *testing.T, ana, ben *device) {
		ben.runShell("echo half > render")
		closeFiles := ben.startWindowsWriter("render")
		ana.startSync()
		ben.startSync()
		ana.waitForFile("ready")
		closeFiles("whole\n")
		ana.waitForFile("render")
		require.Equal(t, "half\nwhole\n", ana.runShell("cat render"))
		require.Equal(t, 1, ana.countRevisions("render"))
	},
}
