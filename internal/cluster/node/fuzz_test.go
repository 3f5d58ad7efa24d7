package node

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzMarkerNameRoundTrips(f *testing.F) {
	f.Add(identity{directoryFormatVersion, "cluster", "storage-0", RoleStorage}.formatMarkerName())
	f.Fuzz(func(t *testing.T, name string) {
		if !markerPattern.MatchString(name) || filepath.Base(name) != name {
			return
		}
		if parsed, err := parseMarkerName(name); err == nil {
			require.Equal(t, name, parsed.formatMarkerName())
		}
	})
}
