package syncer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbsoluteTargetIsRelativeToEitherPathOfTheDirectory(t *testing.T) {
	directory := Directory{Path: "/mnt/show", GivenPath: "/show"}
	for target, expectedPath := range map[string]string{"/mnt/show/v1": "v1", "/show//v1/": "v1", "/show": ".", "/shows/v1": "", "/show/../v1": ""} {
		relativePath, isInside := directory.findRelativePath(target)
		require.Equal(t, expectedPath, relativePath, target)
		require.Equal(t, expectedPath != "", isInside, target)
	}
	_, isInside := Directory{Path: "/mnt/show"}.findRelativePath("/v1")
	require.False(t, isInside)
}
