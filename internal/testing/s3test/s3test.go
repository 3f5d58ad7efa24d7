// Package s3test runs a MinIO server on the loopback interface.
package s3test

import (
	"net/http"
	"os"
	"os/exec"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/localcluster"
	"github.com/tessera-drive/tessera/internal/testing/prerequisite"
	"github.com/tessera-drive/tessera/internal/testing/testcluster"
)

// The server has two empty buckets. Only LockedBucket has Object Lock.
const (
	Bucket       = "backups"
	LockedBucket = "locked-backups"

	keyID, secret = "test-key", "test-secret"
)

// Server ends with its test.
type Server struct {
	Client *minio.Client
	// Variables are the environment variables that give access to it.
	Variables map[string]string
}

// Start needs minio on PATH.
func Start(t testing.TB) *Server {
	t.Helper()
	executable, err := exec.LookPath("minio")
	if err != nil {
		prerequisite.ReportMissing(t, "minio is not on PATH")
	}
	var ports localcluster.PortAllocator
	t.Cleanup(ports.Release)
	address, err := ports.AllocateAddress()
	require.NoError(t, err)
	command := localcluster.NewChildCommand(t.Context(), executable, "server", "--quiet", "--address", address, "--certs-dir", t.TempDir(), t.TempDir())
	// Without these, it would serve a console on every interface, and look for updates on the internet.
	command.Env = []string{"HOME=" + t.TempDir(), "MINIO_ROOT_USER=" + keyID, "MINIO_ROOT_PASSWORD=" + secret, "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
	command.Stderr = os.Stderr
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The test's context has killed it.
	testcluster.WaitUntil(t, "minio is ready", func() bool {
		response, err := http.Get("http://" + address + "/minio/health/cluster")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(keyID, secret, "")})
	require.NoError(t, err)
	require.NoError(t, client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}))
	require.NoError(t, client.MakeBucket(t.Context(), LockedBucket, minio.MakeBucketOptions{ObjectLocking: true}))
	return &Server{client, map[string]string{"AWS_ENDPOINT_URL_S3": "http://" + address, "AWS_ACCESS_KEY_ID": keyID, "AWS_SECRET_ACCESS_KEY": secret, "AWS_SESSION_TOKEN": ""}}
}

// GetVariable is os.Getenv for Variables.
func (s *Server) GetVariable(name string) string { return s.Variables[name] }
