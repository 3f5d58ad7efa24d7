package syncer

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/syncer/scanner"
)

const (
	// movedVersionLifetime bounds the size of the registry of moved versions.
	movedVersionLifetime = 90 * 24 * time.Hour
	pruneInterval        = 24 * time.Hour
)

// movedVersions implements predecessors.MovedVersions with a registry of empty files, SIZE-BUCKET/MTIME_NAMESPACE. A lookup lists
// only the directories of the three nearest times. The registry is not fsynced, and a failure to write it costs only a mark.
type movedVersions struct {
	namespace api.NamespaceID
	pruneTime time.Time
}

func listVersionRegistries(historyID string) []string {
	return listRegistries("moved versions of " + historyID)
}

func getBucketPath(registry string, bucket scanner.Stamp) string {
	return filepath.Join(registry, fmt.Sprint(bucket.Size, "-", bucket.ModifiedTime))
}

func (m *movedVersions) AddVersion(historyID string, stamp scanner.Stamp) {
	isPruneDue := time.Since(m.pruneTime) > pruneInterval
	for _, registry := range listVersionRegistries(historyID) {
		if isPruneDue {
			m.pruneTime = time.Now()
			pruneVersions(registry)
		}
		if bucketPath := getBucketPath(registry, stamp.GetBucket(0)); os.MkdirAll(bucketPath, 0o700) == nil {
			_ = os.WriteFile(filepath.Join(bucketPath, fmt.Sprint(stamp.ModifiedTime, "_", m.namespace)), nil, 0o600)
		}
	}
}

func (m *movedVersions) HasVersion(historyID string, stamp scanner.Stamp) bool {
	for _, registry := range listVersionRegistries(historyID) {
		for offset := int64(-1); offset <= 1; offset++ {
			entries, _ := os.ReadDir(getBucketPath(registry, stamp.GetBucket(offset))) // It is usually absent.
			for _, entry := range entries {
				timeText, namespace, _ := strings.Cut(entry.Name(), "_")
				modifiedTime, err := strconv.ParseInt(timeText, 10, 64)
				if err == nil && namespace != m.namespace.String() && slices.Contains(scanner.Stamp{Size: stamp.Size, ModifiedTime: modifiedTime}.ListRoundings(), stamp) {
					return true
				}
			}
		}
	}
	return false
}

func pruneVersions(registry string) {
	buckets, _ := os.ReadDir(registry) // It may be absent.
	for _, bucket := range buckets {
		if info, err := bucket.Info(); err == nil && time.Since(info.ModTime()) > movedVersionLifetime {
			_ = os.RemoveAll(filepath.Join(registry, bucket.Name())) // The next call tries again.
		}
	}
}
