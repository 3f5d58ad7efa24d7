package engine

import (
	"github.com/tessera-drive/tessera/internal/device/localfs"
	"github.com/tessera-drive/tessera/internal/device/readbase"
	"github.com/tessera-drive/tessera/internal/device/syncer/tree"
)

// A change of attributes, as by chmod or touch, makes the engine hash a file again. It is neither a read nor an edit.

// changeCause is what the events of a file since its last hash say about its new fingerprint.
type changeCause uint8

const (
	// possibleWrite includes every unknown cause.
	possibleWrite changeCause = iota
	attributesOnly
	// attributesOrMapping means that a process also had the file open for writing. A write through a mapping causes no event.
	attributesOrMapping
)

type explainedChange struct {
	cause       changeCause
	fingerprint localfs.Fingerprint
}

func (l *accessLog) getChangeCause(node *tree.Node) changeCause {
	if change := l.changes[node]; change.fingerprint == node.Fingerprint {
		return change.cause
	}
	return possibleWrite
}

// recordChangeCause takes each event of the file node.
func (l *accessLog) recordChangeCause(node *tree.Node, kind readbase.EventKind) {
	change, isRecorded := l.changes[node]
	switch {
	case node.Local == nil || isRecorded && change.cause == possibleWrite:
	case kind == readbase.Released && isRecorded && l.mayBeCached(node):
		l.changes[node] = explainedChange{attributesOrMapping, change.fingerprint}
	case kind == readbase.Written && (isRecorded || node.NeedsHash()):
		l.changes[node] = explainedChange{}
	case kind == readbase.Written || kind == readbase.AttributesChanged && (isRecorded || node.HasSyncedData()):
		info, err := l.filesystem.Stat(node.GetPath(tree.Local))
		if err == nil && info.Fingerprint() == node.Fingerprint {
			return // The event precedes the scan or the installation.
		}
		// A write through another link, or by another machine, causes no event here.
		mayHideWrite := info.HasOtherLinks || l.isWatched != nil && !l.isWatched()
		if l.changes[node] = (explainedChange{}); kind == readbase.AttributesChanged && err == nil && info.Identity == node.Fingerprint.Identity && !mayHideWrite {
			l.changes[node] = explainedChange{max(change.cause, attributesOnly), info.Fingerprint()}
		}
	}
}

// mayBeCached is false if no page of node is in memory, so that nothing has just written it through a mapping.
func (l *accessLog) mayBeCached(node *tree.Node) bool {
	file, err := l.filesystem.Open(node.GetPath(tree.Local))
	if err != nil {
		return true
	}
	defer file.Close()
	mappable, isMappable := file.(localfs.Mappable)
	return !isMappable || mappable.MayBeCached()
}
