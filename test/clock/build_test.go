// Package clock runs clusters in which the wall clock of single processes is wrong.
package clock

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// skewSource is added to package time. It polls a file that holds the skew in days.
const skewSource = `package time

import (
	"sync/atomic"
	"syscall"
)

var skewSeconds atomic.Int64

func trimNewline(text []byte) []byte {
	if len(text) > 0 && text[len(text)-1] == 10 {
		return text[:len(text)-1]
	}
	return text
}

func readSkew(path string) {
	var buffer [16]byte
	if descriptor, err := syscall.Open(path, syscall.O_RDONLY, 0); err == nil {
		length, _ := syscall.Read(descriptor, buffer[:])
		syscall.Close(descriptor)
		if days, err := atoi(trimNewline(buffer[:max(length, 0)])); err == nil && length > 0 {
			skewSeconds.Store(int64(days) * 86400)
		}
	}
}

func init() {
	path, _ := syscall.Getenv("TESSERA_SKEW_FILE")
	readSkew(path)
	go func() {
		for {
			Sleep(20 * Millisecond)
			readSkew(path)
		}
	}()
}
`

// buildSkewedExecutable builds tessera with a time.Now whose wall clock follows the file TESSERA_SKEW_FILE.
// Patching the standard library covers every use of the clock, and the kernel has no wall clock per process.
func buildSkewedExecutable(t *testing.T) string {
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	require.NoError(t, err)
	sourceDirectory, outputDirectory := filepath.Join(strings.TrimSpace(string(goRoot)), "src", "time"), t.TempDir()
	original, err := os.ReadFile(filepath.Join(sourceDirectory, "time.go"))
	require.NoError(t, err)
	const clockRead = "sec, nsec, mono := runtimeNow()\n"
	require.Equal(t, 1, strings.Count(string(original), clockRead))
	writeFile := func(name string, content []byte) string {
		require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, name), content, 0o600))
		return filepath.Join(outputDirectory, name)
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {
		filepath.Join(sourceDirectory, "time.go"): writeFile("time.go", []byte(strings.Replace(string(original), clockRead, clockRead+"sec += skewSeconds.Load()\n", 1))),
		filepath.Join(sourceDirectory, "skew.go"): writeFile("skew.go", []byte(skewSource)),
	}})
	require.NoError(t, err)
	executable := filepath.Join(outputDirectory, "tessera")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", writeFile("overlay.json", overlay), "-o", executable, "../../cmd/tessera").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}
