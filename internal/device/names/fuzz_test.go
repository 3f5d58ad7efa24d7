package names

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzLockMatcherAcceptsOnlyDeviceLocalNames(f *testing.F) {
	f.Add("Brochure.indd", "~broch~0a1b2c.idlk")
	f.Fuzz(func(t *testing.T, name, siblingName string) {
		if isLockFile := GetLockMatcher(name); isLockFile != nil && isLockFile(siblingName) {
			require.True(t, IsDeviceLocal(siblingName))
		}
	})
}
