package testcluster

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

var builds sync.Map // Output path below bin/ to func() (string, error).

// BuildCommand builds cmd/name with the "faults" tag, once for each test binary,
// and returns its path. It has the race detector if the test does.
func BuildCommand(t testing.TB, name string) string {
	t.Helper()
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return buildOnce(t, "test-race", name, "-tags=faults", "-race")
	}
	return buildOnce(t, "test", name, "-tags=faults")
}

// BuildReleaseCommand is BuildCommand without fault injection and the race detector.
func BuildReleaseCommand(t testing.TB, name string) string {
	t.Helper()
	return buildOnce(t, "test-release", name)
}

func buildOnce(t testing.TB, variant, name string, flags ...string) string {
	t.Helper()
	build, _ := builds.LoadOrStore(variant+"/"+name, sync.OnceValues(func() (string, error) { return buildCommand(variant, name, flags) }))
	path, err := build.(func() (string, error))()
	require.NoError(t, err)
	return path
}

func buildCommand(variant, name string, flags []string) (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	moduleDirectory := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	// Test packages run concurrently and share the output. The first one builds, and the others find it up to date.
	lock := flock.New(filepath.Join(moduleDirectory, "LICENSE"))
	if err := lock.Lock(); err != nil {
		return "", err
	}
	defer lock.Close()
	path := filepath.Join(moduleDirectory, "bin", variant, name)
	command := exec.Command("go", slices.Concat([]string{"build", "-buildvcs=false", "-o", path}, flags, []string{"./cmd/" + name})...)
	command.Dir = moduleDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", name, err, output)
	}
	return path, nil
}

// GenerateContent returns size incompressible bytes that depend only on seed.
func GenerateContent(seed, size int) []byte {
	content := make([]byte, size)
	_, _ = NewContentReader(seed).Read(content)
	return content
}

// NewContentReader returns the endless stream of which GenerateContent returns a prefix.
func NewContentReader(seed int) *rand.ChaCha8 {
	return rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", seed)))
}
