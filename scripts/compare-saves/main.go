// Command compare-saves reads lines with the paths of a previous version, a revision and a save, separated by tabs.
// It prints each line after its descent.Verdict. journal/supersession-marks.md uses it to measure the rate of marks.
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

func main() {
	verdictNames := [...]string{descent.Contains: "contains", descent.Overlaps: "overlaps", descent.Lacks: "lacks", descent.Reverts: "reverts"}
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		verdict, err := compareFiles(strings.Split(lines.Text(), "\t"))
		if err != nil {
			log.Fatalf("%q: %v", lines.Text(), err)
		}
		fmt.Printf("%s\t%s\n", verdictNames[verdict], lines.Text())
	}
	if err := lines.Err(); err != nil {
		log.Fatal(err)
	}
}

func compareFiles(paths []string) (descent.Verdict, error) {
	var versions [3]descent.Version
	if len(paths) != len(versions) {
		return 0, fmt.Errorf("the line has %d paths, expected %d", len(paths), len(versions))
	}
	for index, path := range paths {
		data, err := os.ReadFile(path)
		if err == nil {
			versions[index], err = descent.NewVersion(data, block.Chunking{Chunker: block.Fixed, BlockSize: 4 << 20})
		}
		if err != nil {
			return 0, err
		}
	}
	return descent.CompareVersions(versions[0], versions[1], versions[2])
}
