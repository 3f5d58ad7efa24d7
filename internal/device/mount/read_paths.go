package mount

import (
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/device/conflict"
)

// Applications save by path. One that has loaded and closed a document therefore saves to the
// former path after another device has moved the document. That save conflicts with the move.

// recordDocumentPath notes that the file key, or the package that contains it, was used at its current path. fileID is 0 for a new file.
func (ns *namespace) recordDocumentPath(key, fileID api.FileID) {
	filePath, isKnown := ns.getPath(key)
	documentPath, isPackage := getGroupPath(filePath, api.KindFile)
	for depth := strings.Count(filePath, "/") - strings.Count(documentPath, "/"); isPackage && depth > 0; depth-- {
		key, _, _ = ns.getLocation(key)
		fileID = key
	}
	if !isKnown || fileID == 0 || isLocalKey(fileID) || !isPackage && documentPath != filePath {
		return
	}
	var documentID api.FileID
	if ns.tree.GetAnnotation(annotationDocument, hashPath(documentPath), &documentID); documentID != fileID {
		ns.tree.SetAnnotation(annotationDocument, hashPath(documentPath), fileID)
	}
}

// linkSaveAtReadPath runs when process has put c at a free name. The save keeps that name, under which its application goes on saving.
func (c *change) linkSaveAtReadPath(process Process) {
	ns, savePath := c.ns, c.getPath()
	var documentID api.FileID
	ns.tree.GetAnnotation(annotationDocument, hashPath(savePath), &documentID)
	if documentID == 0 || documentID == c.getKey() || c.ConflictOf != 0 {
		return
	}
	document, isCached := ns.tree.GetEntry(documentID)
	if pending := ns.changes[documentID]; !isCached || document.Kind != c.getKind() || pending != nil && pending.IsDeleted {
		return
	}
	readSeq, isReadByProcess := ns.findReadSeq(savePath, process)
	if documentPath, isKnown := ns.getPath(documentID); isKnown {
		if laterSeq, isLaterByProcess := ns.findReadSeq(documentPath, process); laterSeq > readSeq && (isLaterByProcess || !isReadByProcess) {
			return
		}
	}
	for key, depth := documentID, 0; key != 0 && depth <= api.MaxPathDepth; depth++ {
		var moveSeq api.Seq
		if ns.tree.GetAnnotation(annotationForeignMove, key, &moveSeq); moveSeq > readSeq {
			c.ConflictOf = documentID
			ns.reportConflict(savePath, conflict.FormerPathNotice)
			return
		}
		key, _, _ = ns.getLocation(key)
	}
}

// findReadSeq returns the last read of the document at documentPath by process, or else by this device.
func (ns *namespace) findReadSeq(documentPath string, process Process) (readSeq api.Seq, isByProcess bool) {
	reader := groupReader{entryKey{ns, hashPath(documentPath)}, ns.historyNumber, process.ID}
	if readSeq, isByProcess = ns.filesystem.groupReadSeqs.Peek(reader); !isByProcess {
		ns.tree.GetAnnotation(annotationGroupRead, reader.key, &readSeq)
	}
	return readSeq, isByProcess
}
