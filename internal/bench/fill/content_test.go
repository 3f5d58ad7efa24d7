package fill

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupsHaveUniqueContentsThatShareAHashPrefix(t *testing.T) {
	for _, prefixBits := range []int{0, 5} {
		source := newContentSource(1, Options{FileSize: MinFileSize, FilesPerCommit: 20, HashPrefixBits: prefixBits})
		hashes, allPrefixes := map[[32]byte]bool{}, map[byte]bool{}
		for range 100 {
			groupPrefixes := map[byte]bool{}
			for _, counter := range source.takeGroup() {
				hash := sha256.Sum256(source.generateContent(counter))
				prefix := hash[0] >> (8 - prefixBits)
				hashes[hash], groupPrefixes[prefix], allPrefixes[prefix] = true, true, true
			}
			require.Len(t, groupPrefixes, 1)
		}
		require.Len(t, hashes, 100*20)
		require.Len(t, allPrefixes, 1<<prefixBits)
	}
}
