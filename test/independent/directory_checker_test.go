package independent

import (
	"maps"
	"slices"
	"strings"
	"time"
)

// directoryRecord holds what applications did in synced directories, and what the server kept of it.
type directoryRecord struct {
	Owner         string // The device that created the documents and writes the counter.
	Saves         []localSave
	FailedReads   []failedRead
	Confirmations []confirmation
	Observations  []counterObservation
	Stops         map[string][]interval // By device, the times without a running client.
	Revisions     []serverRevision      // In the order of the journal.
	Superseded    []revisionID          // The revisions that the list of conflicts offers at the end.
	FinalTrees    map[string]map[string]string
}

// localSave lasts from the read of ParentHash until Hash is durable.
type localSave struct {
	interval
	Device, Path, ParentHash, Hash, Error string
}

type failedRead struct {
	interval
	Device, Path, Error string
}

// confirmation is a "tessera status --wait" that started after Time and exited with 0. Head was read afterwards.
type confirmation struct {
	Device string
	Time   time.Duration
	Head   int64
}

type counterObservation struct {
	Device string
	Time   time.Duration
	Size   int
}

// revisionID includes the file, because one commit gives the same seq to several files.
type revisionID struct {
	FileID string
	Seq    int64
}

type serverRevision struct {
	change
	Seq          int64
	Device, Hash string
}

func (r *directoryRecord) computeFinalTree() map[string]string {
	tree := map[string]string{}
	for _, revision := range r.Revisions {
		delete(tree, revision.OldPath)
		if tree[revision.Path] = revision.Hash; revision.Op == "delete" {
			delete(tree, revision.Path)
		}
	}
	return tree
}

// driveErrorDelay is below the "about 10 seconds" after which a drive without a connection returns an error.
const driveErrorDelay = 9 * time.Second

// isDriveErrorExpected reports whether device is a drive that was killed during span, or that waited for the server until its timeout.
func (r *record) isDriveErrorExpected(device string, span interval) bool {
	return r.getInterface(device) == "drive" && (span.overlapsAny(r.Directories.Stops[device]) || span.End-span.Start >= driveErrorDelay)
}

// directoryChecker follows each content to the one that its application had read.
type directoryChecker struct {
	*checker
	*directoryRecord
	savesByHash map[string]localSave
}

func (c *checker) checkDirectories() {
	d := directoryChecker{c, &c.record.Directories, map[string]localSave{}}
	for _, save := range d.Saves {
		d.savesByHash[save.Hash] = save
	}
	d.checkContents()
	d.checkBases()
	d.checkSavesAreKept()
	d.checkCounter()
	expected := d.computeFinalTree()
	for device, tree := range d.FinalTrees {
		if c.countCheck("convergence", device); !maps.Equal(tree, expected) {
			actual, missing := maps.Clone(tree), maps.Clone(expected)
			maps.DeleteFunc(actual, func(path, hash string) bool { return expected[path] == hash })
			maps.DeleteFunc(missing, func(path, hash string) bool { return tree[path] == hash })
			c.addViolation("convergence", "%s device %s has %v, and the server has %v", c.record.getInterface(device), device, actual, missing)
		}
	}
}

// checkContents requires that applications and the server see only whole saves, and that no write fails.
func (d directoryChecker) checkContents() {
	isValid := map[string]bool{}
	for _, revision := range d.Revisions {
		_, isSave := d.savesByHash[revision.Hash]
		isInterrupted := slices.ContainsFunc(d.Saves, func(save localSave) bool {
			return save.Error != "" && save.Device == revision.Device && strings.HasPrefix(revision.Path, strings.TrimSuffix(save.Path, ".bin"))
		})
		if !isSave && !isInterrupted && !isValid[revision.Hash] && revision.Device != d.Owner && revision.Op != "delete" {
			d.addViolation("P2", "no application saved the %s revision %+v", d.record.getInterface(revision.Device), revision)
		}
		isValid[revision.Hash] = true
	}
	for _, save := range d.Saves {
		d.countCheck("P2", save.Device)
		isInterrupted := slices.ContainsFunc(d.Saves, func(other localSave) bool {
			return other.Error != "" && other.Device == save.Device && other.Path == save.Path && other.End <= save.Start
		})
		if _, isSave := d.savesByHash[save.ParentHash]; !isSave && !isValid[save.ParentHash] && !isInterrupted {
			d.addViolation("P2", "%s read content that nobody saved: %+v", d.record.getInterface(save.Device), save)
		}
		if save.Error != "" && !d.record.isDriveErrorExpected(save.Device, save.interval) {
			d.addViolation("local write", "%s failed %+v", d.record.getInterface(save.Device), save)
		}
	}
	for _, read := range d.FailedReads {
		if d.record.isDriveErrorExpected(read.Device, read.interval) {
			continue
		}
		d.addViolation("I10", "%s failed the read of a document that nobody deleted: %+v", d.record.getInterface(read.Device), read)
	}
}

// checkBases requires that each revision of a document descends from the one that it replaces, or that a supersession
// mark announces it, and that no document is deleted. A client that did not run between a read and its save cannot tell its own revisions apart.
func (d directoryChecker) checkBases() {
	previousByPath := map[string]serverRevision{}
	for _, revision := range d.Revisions {
		previous, exists := previousByPath[revision.Path]
		if revision.Device == d.Owner {
			previousByPath[revision.Path] = revision
			continue
		}
		if _, isMoved := previousByPath[revision.OldPath]; isMoved || (exists && revision.Op == "delete") {
			d.addViolation("I10", "%s removed a document: %+v", d.record.getInterface(revision.Device), revision)
		}
		if !exists {
			continue // It is a conflict copy or a temporary file.
		}
		previousByPath[revision.Path] = revision
		d.countCheck("P3", revision.Device)
		for hash := revision.Hash; hash != previous.Hash && !slices.Contains(d.Superseded, revisionID{previous.FileID, previous.Seq}); {
			save, isSave := d.savesByHash[hash]
			if (!isSave && !d.isCommitted(hash, previous.Seq)) || (isSave && save.Device == revision.Device && save.Device == previous.Device && save.overlapsAny(d.Stops[save.Device])) {
				break // The ancestor is an interrupted save, or has an unknown base.
			}
			if !isSave || d.isCommittedAt(hash, revision.Path, previous.Seq) {
				d.addViolation("P3", "%s revision %+v, saved as %+v, replaced %+v, which its application had not read",
					d.record.getInterface(revision.Device), revision, d.savesByHash[revision.Hash], previous)
				break
			}
			hash = save.ParentHash
		}
	}
}

func (d directoryChecker) isCommitted(hash string, beforeSeq int64) bool {
	return slices.ContainsFunc(d.Revisions, func(other serverRevision) bool { return other.Seq < beforeSeq && other.Hash == hash })
}

func (d directoryChecker) isCommittedAt(hash, path string, beforeSeq int64) bool {
	return slices.ContainsFunc(d.Revisions, func(other serverRevision) bool {
		return other.Seq < beforeSeq && other.Hash == hash && other.Path == path
	})
}

// checkSavesAreKept requires a revision with each durable save or one of its descendants, by the time of each confirmation.
func (d directoryChecker) checkSavesAreKept() {
	firstSeqs := map[string]int64{}
	for _, revision := range d.Revisions {
		for hash := revision.Hash; hash != "" && firstSeqs[hash] == 0; hash = d.savesByHash[hash].ParentHash {
			firstSeqs[hash] = revision.Seq
		}
	}
	for _, save := range d.Saves {
		// An interrupted save may have truncated the content that it had read.
		isOverwritten := slices.ContainsFunc(d.Saves, func(other localSave) bool {
			return other.Error != "" && other.Device == save.Device && d.descendsFrom(other, save.Hash)
		})
		if save.Error != "" || isOverwritten {
			continue
		}
		if d.countCheck("P4", save.Device); firstSeqs[save.Hash] == 0 {
			d.addViolation("P4", "%s lost %+v", d.record.getInterface(save.Device), save)
		}
		index := slices.IndexFunc(d.Confirmations, func(other confirmation) bool { return other.Device == save.Device && other.Time >= save.End })
		if index < 0 {
			continue
		}
		if d.countCheck("I10", save.Device); firstSeqs[save.Hash] > d.Confirmations[index].Head {
			d.addViolation("I10", "%s confirmed %+v before seq %d of %+v", d.record.getInterface(save.Device), d.Confirmations[index], firstSeqs[save.Hash], save)
		}
	}
}

// descendsFrom reports whether save follows hash through saves of its own device alone.
func (d directoryChecker) descendsFrom(save localSave, hash string) bool {
	for device := save.Device; save.Device == device; save = d.savesByHash[save.ParentHash] {
		if save.ParentHash == hash {
			return true
		}
	}
	return false
}

// checkCounter requires that no directory shows an older revision again. P7 does not cover a download.
func (d directoryChecker) checkCounter() {
	sizes := map[string]int{}
	for _, observed := range d.Observations {
		if d.countCheck("P5", observed.Device); observed.Size < sizes[observed.Device] {
			d.addViolation("P5", "%s showed %+v after size %d", d.record.getInterface(observed.Device), observed, sizes[observed.Device])
		}
		sizes[observed.Device] = observed.Size
	}
}
