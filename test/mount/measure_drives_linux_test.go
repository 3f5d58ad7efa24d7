package mount

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// minioCredential is the user and the password of the MinIO that a test starts.
const minioCredential = "measurement"

type mountSettings struct {
	roundTrip time.Duration
	// needsFreshness turns off a peer's long caches of names.
	needsFreshness bool
}

var distant = mountSettings{roundTrip: measuredRoundTrip}

// driveMount is a running mount of Tessera or of a peer. root is a writable directory.
type driveMount struct {
	root                        string
	command                     *exec.Cmd
	startTime                   time.Time
	waitUntilAcknowledged, stop func()
}

type driveServer interface {
	startMount(t *testing.T, settings mountSettings) driveMount
}

var serverStarters = map[string]func(*testing.T) driveServer{"tessera": startTessera, "rclone": startRclone, "juicefs": startJuiceFS}

type tesseraServer struct {
	cluster   *testcluster.Cluster
	owner     testcluster.Device
	namespace api.NamespaceID
}

func startTessera(t *testing.T) driveServer {
	options := largeBlocks
	if *executable == "" {
		options.Executable = testcluster.BuildReleaseCommand(t, "tessera")
	}
	cluster := startCluster(t, options)
	owner := cluster.CreateDevice("ana", "desktop")
	return &tesseraServer{cluster, owner, cluster.CreateNamespace(owner.Client, "films")}
}

func (s *tesseraServer) startMount(t *testing.T, settings mountSettings) driveMount {
	m := newMount(t, s.cluster, "ana")
	m.environment, m.cacheDirectory = startLink(t, s.cluster, settings.roundTrip).getEnvironment(), createCacheDirectory(t)
	startTime := time.Now()
	m.start()
	return driveMount{root: m.getPath("films"), command: m.command, startTime: startTime, waitUntilAcknowledged: m.waitUntilAcknowledged, stop: m.stop}
}

func createCacheDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp(*cacheParent, "cache")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func findFreeAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	return listener.Addr().String()
}

func startProgram(t *testing.T, environment []string, name string, arguments ...string) *exec.Cmd {
	command := localcluster.NewChildCommand(t.Context(), name, arguments...)
	command.Env = append(os.Environ(), environment...)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() }) // It may have exited.
	return command
}

func waitForListener(t *testing.T, address string) {
	testcluster.WaitUntil(t, address+" accepts connections", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
}

// startMinIO returns the address of a server with the bucket "films".
func startMinIO(t *testing.T) string {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true") // The peers contact only the servers that the test starts.
	address, directory := findFreeAddress(t), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "films"), 0o755))
	environment := []string{"MINIO_ROOT_USER=" + minioCredential, "MINIO_ROOT_PASSWORD=" + minioCredential, "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
	startProgram(t, environment, "minio", "server", "--quiet", "--address", address, directory)
	testcluster.WaitUntil(t, "MinIO is ready", func() bool {
		response, err := http.Get("http://" + address + "/minio/health/cluster")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return address
}

// startPeerMount appends the mount point to arguments.
func startPeerMount(t *testing.T, environment []string, name string, arguments ...string) driveMount {
	m := driveMount{root: t.TempDir(), startTime: time.Now(), waitUntilAcknowledged: func() {}}
	t.Cleanup(func() { _ = exec.Command("fusermount3", "-u", "-z", "-q", m.root).Run() }) // It may be unmounted.
	m.command = startProgram(t, environment, name, append(arguments, m.root)...)
	for deadline := time.Now().Add(testcluster.Timeout); !isMounted(m.root); time.Sleep(2 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "%s did not mount", name)
	}
	m.stop = func() {
		require.NoError(t, m.command.Process.Signal(syscall.SIGTERM))
		_ = m.command.Wait() // rclone exits with the signal's status.
	}
	return m
}

type rcloneServer struct{ minioAddress string }

func startRclone(t *testing.T) driveServer { return rcloneServer{startMinIO(t)} }

func (s rcloneServer) startMount(t *testing.T, settings mountSettings) driveMount {
	controlAddress, cacheTime := findFreeAddress(t), "5m"
	if settings.needsFreshness {
		cacheTime = "1s"
	}
	environment := []string{
		"RCLONE_CONFIG=/dev/null", "RCLONE_S3_PROVIDER=Minio", "RCLONE_S3_ACCESS_KEY_ID=" + minioCredential, "RCLONE_S3_SECRET_ACCESS_KEY=" + minioCredential,
		"RCLONE_S3_ENDPOINT=http://" + startProxy(t, s.minioAddress, settings.roundTrip).listener.Addr().String(),
	}
	m := startPeerMount(t, environment, "rclone", "mount", "--vfs-cache-mode", "full", "--use-server-modtime", "--cache-dir", createCacheDirectory(t),
		"--vfs-read-chunk-streams", "16", "--vfs-read-chunk-size", "4M", "--vfs-write-back", "1ms", "--dir-cache-time", cacheTime,
		"--transfers", "32", "--s3-upload-concurrency", "16", "--s3-no-check-bucket", "--rc", "--rc-addr", controlAddress, ":s3:films")
	m.waitUntilAcknowledged = func() {
		// An upload is queued only after the kernel's asynchronous release of its file, and not at all with "--vfs-write-back 0s".
		for idleCount := 0; idleCount < 5; {
			time.Sleep(20 * time.Millisecond)
			response, err := http.Post("http://"+controlAddress+"/vfs/stats", "application/json", strings.NewReader("{}"))
			require.NoError(t, err)
			var statistics struct {
				DiskCache *struct{ UploadsInProgress, UploadsQueued int }
			}
			require.NoError(t, errors.Join(json.NewDecoder(response.Body).Decode(&statistics), response.Body.Close()))
			require.NotNil(t, statistics.DiskCache)
			if idleCount++; statistics.DiskCache.UploadsInProgress+statistics.DiskCache.UploadsQueued > 0 {
				idleCount = 0
			}
		}
	}
	return m
}

type juiceFSServer struct{ minioAddress, redisAddress string }

func startJuiceFS(t *testing.T) driveServer {
	s := juiceFSServer{startMinIO(t), findFreeAddress(t)}
	host, port, _ := strings.Cut(s.redisAddress, ":")
	startProgram(t, nil, "redis-server", "--bind", host, "--port", port, "--appendonly", "yes", "--dir", t.TempDir())
	waitForListener(t, s.redisAddress)
	output, err := exec.Command("juicefs", "format", "--no-agent", "--storage", "minio", "--bucket", "http://"+s.minioAddress+"/films",
		"--access-key", minioCredential, "--secret-key", minioCredential, "--trash-days", "0", "redis://"+s.redisAddress, "films").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return s
}

// startMount needs no wait for acknowledgements, because JuiceFS uploads before a close returns.
func (s juiceFSServer) startMount(t *testing.T, settings mountSettings) driveMount {
	cacheTime := "300"
	if settings.needsFreshness {
		cacheTime = "0"
	}
	// With JFS_SUPERVISOR, the process that is started serves the mount itself.
	return startPeerMount(t, []string{"JFS_SUPERVISOR=test"}, "juicefs", "mount", "--no-usage-report", "--no-agent", "--no-syslog", "--backup-meta", "0", "--metrics", "127.0.0.1:0",
		"--buffer-size", "1024", "--cache-dir", createCacheDirectory(t), "--attr-cache", cacheTime, "--entry-cache", cacheTime, "--dir-entry-cache", cacheTime, "--open-cache", cacheTime,
		"--bucket", "http://"+startProxy(t, s.minioAddress, settings.roundTrip).listener.Addr().String()+"/films",
		"redis://"+startProxy(t, s.redisAddress, settings.roundTrip).listener.Addr().String())
}
