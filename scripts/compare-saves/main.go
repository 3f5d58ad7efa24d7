// Command compare-saves reads lines with the paths of a previous version, a revision and a save, separated by tabs.
// It prints each line after its descent.Verdict. With a fourth path, that of a later save, it prints "stale" or "clean" instead.
// journal/supersession-marks.md uses it to measure the rate of marks.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/device/descent"
)

var verdictNames = [...]string{descent.Contains: "contains", descent.Overlaps: "overlaps", descent.Lacks: "lacks", descent.Reverts: "reverts"}

func main() {
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		verdict, err := compareFiles(strings.Split(lines.Text(), "\t"))
		if err != nil {
			log.Fatalf("%q: %v", lines.Text(), err)
		}
		fmt.Printf("%s\t%s\n", verdict, lines.Text())
	}
	if err := lines.Err(); err != nil {
		log.Fatal(err)
	}
}

func compareFiles(paths []string) (string, error) {
	if len(paths) != 3 && len(paths) != 4 {
		return "", fmt.Errorf("the line has %d paths, expected 3 or 4", len(paths))
	}
	versions := make([]descent.Version, len(paths))
	for index, path := range paths {
		data, err := os.ReadFile(path)
		if err == nil {
			versions[index], err = descent.NewVersion(data, block.Chunking{Chunker: block.Fixed, BlockSize: 4 << 20})
		}
		if err != nil {
			return "", err
		}
	}
	if len(versions) == 3 {
		result, err := descent.CompareVersions(versions[0], versions[1], versions[2])
		return verdictNames[result.Verdict], err
	}
	_, isStale, err := descent.CompareLaterSave(versions[0], versions[1], versions[2], versions[3])
	if isStale {
		return "stale", err
	}
	return "clean", err
}
