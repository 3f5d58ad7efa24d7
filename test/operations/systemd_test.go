package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The Go runtime ends a panic or a fatal error with exit status 2.
func TestSystemdUnitsRestartAfterPanic(t *testing.T) {
	paths, err := filepath.Glob("../../deploy/systemd/*.service")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		unit, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.Regexp(t, `(?m)^Restart=(always|on-failure)$`, string(unit), path)
		assert.NotRegexp(t, `(?m)^(RestartPreventExitStatus|SuccessExitStatus)=.*\b(2|INVALIDARGUMENT)\b`, string(unit), path)
	}
}
