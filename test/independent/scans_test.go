package independent

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// domainScan holds the markers that the stopped storage nodes of one failure domain had at Time.
type domainScan struct {
	Time    time.Time
	Site    string
	Markers map[uint64]bool
}

// scanDomain searches every file below directories for chunk markers, without parsing it.
func scanDomain(directories []string) (domainScan, error) {
	scan := domainScan{Time: time.Now(), Markers: map[uint64]bool{}}
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			data, err := os.ReadFile(path)
			for _, suffix := range bytes.Split(data, []byte(markerPrefix))[1:] {
				if len(suffix) >= 8 {
					scan.Markers[binary.BigEndian.Uint64(suffix)] = true
				}
			}
			return err
		})
		if err != nil {
			return scan, err
		}
	}
	return scan, nil
}

// addDiskScan records scans, one of each failure domain, which were made while no node ran.
func (r *record) addDiskScan(scans []domainScan) {
	first := slices.MinFunc(scans, func(a, b domainScan) int { return a.Time.Compare(b.Time) })
	merged := diskScan{Time: first.Time.Sub(r.StartTime), DomainCounts: map[uint64]int{}}
	markersBySite := map[string]map[uint64]bool{}
	for _, scan := range scans {
		for marker := range scan.Markers {
			merged.DomainCounts[marker]++
		}
		if markersBySite[scan.Site] == nil {
			markersBySite[scan.Site] = map[uint64]bool{}
		}
		maps.Copy(markersBySite[scan.Site], scan.Markers)
	}
	if first.Site != "" {
		merged.SiteCounts = map[uint64]int{}
		for _, markers := range markersBySite {
			for marker := range markers {
				merged.SiteCounts[marker]++
			}
		}
	}
	r.DiskScans = append(r.DiskScans, merged)
}

func (c *cluster) scanDomains(t *testing.T) (scans []domainScan) {
	directoriesByDomain, sitesByDomain := map[string][]string{}, map[string]string{}
	for _, member := range c.Nodes {
		if member.Role == "storage" {
			directoriesByDomain[member.Domain] = append(directoriesByDomain[member.Domain], member.DataDirectory)
			sitesByDomain[member.Domain] = member.Site
		}
	}
	for domain, directories := range directoriesByDomain {
		scan, err := scanDomain(directories)
		require.NoError(t, err)
		scan.Site = sitesByDomain[domain]
		scans = append(scans, scan)
	}
	return scans
}

// loadDiskScans reads the outputs of -scan that match pattern, and groups them by the quorum outage in which they started.
func (r *record) loadDiskScans(t *testing.T, pattern string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths, "no file matches -scan-files %s", pattern)
	scansByOutage := map[int][]domainScan{}
	for _, path := range paths {
		var scan domainScan
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(data, &scan), path)
		offset := scan.Time.Sub(r.StartTime)
		index := slices.IndexFunc(r.QuorumOutages, func(outage interval) bool { return outage.Start < offset && offset < outage.End })
		require.NotEqual(t, -1, index, "%s was made at %s, outside the quorum outages %v", path, offset, r.QuorumOutages)
		scansByOutage[index] = append(scansByOutage[index], scan)
	}
	for _, scans := range scansByOutage {
		r.addDiskScan(scans)
	}
}
