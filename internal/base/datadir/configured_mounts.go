package datadir

import (
	"io/fs"
	"path/filepath"
	"strings"
)

var fstabUnescaper = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`, `\\`, `\`)

// ListConfiguredMountPoints returns those that fstab and the mount units of systemd name, without symlinks.
// configuration is the directory /etc. A file that cannot be read names none.
func ListConfiguredMountPoints(configuration fs.FS) (mountPoints []string) {
	addMountPoint := func(path string) {
		if !filepath.IsAbs(path) { // As for swap space.
			return
		}
		if ancestor, remainder, err := resolveExistingAncestor(path); err == nil {
			mountPoints = append(mountPoints, filepath.Join(ancestor, remainder))
		}
	}
	table, _ := fs.ReadFile(configuration, "fstab")
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > 1 && !strings.HasPrefix(fields[0], "#") {
			addMountPoint(fstabUnescaper.Replace(fields[1]))
		}
	}
	unitPaths, _ := fs.Glob(configuration, "systemd/system/*.mount")
	for _, unitPath := range unitPaths {
		unit, _ := fs.ReadFile(configuration, unitPath)
		for line := range strings.Lines(string(unit)) {
			if key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) == "Where" {
				addMountPoint(strings.TrimSpace(value))
			}
		}
	}
	return mountPoints
}
