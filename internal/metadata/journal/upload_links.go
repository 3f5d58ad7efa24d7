package journal

import (
	"crypto/sha256"
	"encoding/hex"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/base/companions"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// A command with an UploadLink can only add a file to the link's directory. Its outcome does not depend on the names or
// blocks that the namespace has. journal/upload-links.md has the design.

const (
	// receivedBytesFactor times a link's limit, plus receivedBytesMargin, bounds all blocks that it stores.
	// That leaves room for abandoned uploads.
	receivedBytesFactor = 2
	receivedBytesMargin = 1 << 20
	// A link can stage one block reference for each bytesPerStagedBlock of its limit, and at least minStagedBlockCount.
	bytesPerStagedBlock = 16 << 10
	minStagedBlockCount = 1 << 20
	// maxNumberedNames bounds the lookups for a name. Later candidates have a label that is unique to the file set,
	// and after maxFileSetNames to the command.
	maxNumberedNames  = 100
	maxFileSetNames   = maxNumberedNames + 10
	maxExtensionBytes = 32
)

func (t *transaction) newUploadLinkKey() []byte {
	return append(newKey(prefixUploadLink, t.namespace), t.command.UploadLink.Id...)
}

func (t *transaction) getUploadLinkUsage() *journalpb.UploadLinkUsage {
	stored, _ := t.state.Get(t.newUploadLinkKey())
	return decodeRecord[journalpb.UploadLinkUsage](stored)
}

// validateLinkCommand refuses every command of a link but a charge, a page of proven blocks, and the creation of one file from those.
func validateLinkCommand(command *journalpb.Command) error {
	link := command.GetUploadLink()
	switch action := command.GetAction().(type) {
	case *journalpb.Command_ChargeUpload:
		if link != nil && action.ChargeUpload.FileSize >= 0 && action.ChargeUpload.ReceivedBytes >= 0 {
			return nil
		}
	case *journalpb.Command_StagePage:
		if len(action.StagePage.Pins.GetClaimedBlocks()) == 0 {
			return nil
		}
	case *journalpb.Command_Commit:
		if steps := action.Commit.Operations; len(steps) == 1 && len(action.Commit.Pins.GetClaimedBlocks()) == 0 {
			creation := &operation{Op: string(api.OpPut), ParentId: link.GetDirectoryId(), Path: steps[0].Path,
				Blocks: steps[0].Blocks, PageHashes: steps[0].PageHashes, Attributes: steps[0].Attributes}
			if creation.SizeVT() == steps[0].SizeVT() && creation.Op == steps[0].Op && creation.ParentId == steps[0].ParentId && !creation.Attributes.GetIsExecutable() {
				return api.ValidateUploadName(creation.Path)
			}
		}
	}
	return api.NewProblem(api.CodeForbidden, "an upload link can only add files to its directory")
}

// authorizeUploadLink follows the check of the creator's role. Its refusals are not recorded.
func (t *transaction) authorizeUploadLink() *refusal {
	link := t.command.UploadLink
	if directory := t.findByID(link.DirectoryId); directory == nil || !directory.isDirectory() {
		return newRefusal(api.CodeNotFound, "the directory of link %s does not exist", link.Id)
	}
	if version := t.getWriteVersion(t.command.User); version != link.CreatorRoleVersion {
		return newRefusal(api.CodeForbidden, "the creator of link %s has write version %d, expected %d", link.Id, version, link.CreatorRoleVersion)
	}
	if t.head.IsArchived {
		return newRefusal(api.CodeNamespaceArchived, "the link's project is archived, and accepts no files")
	}
	usage := t.getUploadLinkUsage()
	if page := t.command.GetStagePage(); page != nil {
		if limit := max(minStagedBlockCount, link.LimitBytes/bytesPerStagedBlock); usage.StagedBlockCount+countPageBlocks(page) > limit {
			return newRefusal(api.CodeTooLarge, "the link has staged its limit of %d blocks; ask for a new link", limit)
		}
	}
	charge := t.command.GetChargeUpload()
	if charge == nil {
		return nil
	}
	if reason := t.checkLinkLimits(usage, charge.FileSize); reason != nil {
		return reason
	}
	if limit := receivedBytesFactor*link.LimitBytes + receivedBytesMargin; max(charge.FileSize, charge.ReceivedBytes) > limit-usage.ReceivedBytes {
		return newRefusal(api.CodeTooLarge, "unfinished uploads have used up the %d bytes that the link can receive; ask for a new link", limit)
	}
	return nil
}

func countPageBlocks(page *journalpb.StagePage) int64 {
	return int64(len(page.Blocks) / block.PackedRefSize)
}

// checkLinkLimits applies the quota to the whole of fileSize, so that the outcome does not reveal which blocks are new.
func (t *transaction) checkLinkLimits(usage *journalpb.UploadLinkUsage, fileSize int64) *refusal {
	if limit := t.command.UploadLink.LimitBytes; fileSize > limit-usage.CommittedBytes {
		return newRefusal(api.CodeTooLarge, "the file would exceed the link's limit of %d bytes for all of its files", limit)
	}
	if usage.FileCount >= api.MaxFilesPerUploadLink {
		return newRefusal(api.CodeTooLarge, "the link has received its limit of %d files", api.MaxFilesPerUploadLink)
	}
	return t.checkQuota(fileSize)
}

// executeLinkAction is executeAction for a command of an upload link.
func (t *transaction) executeLinkAction() (reason *refusal) {
	usage := t.getUploadLinkUsage()
	switch action := t.command.Action.(type) {
	case *journalpb.Command_ChargeUpload:
		usage.ReceivedBytes += action.ChargeUpload.ReceivedBytes
	case *journalpb.Command_StagePage:
		usage.StagedBlockCount += countPageBlocks(action.StagePage)
		reason = t.stagePage(action.StagePage)
	case *journalpb.Command_Commit:
		reason = t.addLinkFile(action.Commit, usage)
	}
	t.buffer.setRecord(t.newUploadLinkKey(), usage)
	return reason
}

func (t *transaction) addLinkFile(commit *journalpb.Commit, usage *journalpb.UploadLinkUsage) *refusal {
	sent := commit.Operations[0]
	size := sumBlockSizes(sent.Blocks)
	for pageHash := range slices.Chunk(sent.PageHashes, block.HashSize) {
		size += t.getPageHeader(pageHash).GetSize()
	}
	if reason := t.checkLinkLimits(usage, size); reason != nil {
		return reason
	}
	usage.CommittedBytes, usage.FileCount = usage.CommittedBytes+size, usage.FileCount+1
	creation := &operation{Op: sent.Op, ParentId: sent.ParentId, Blocks: sent.Blocks, PageHashes: sent.PageHashes, Attributes: sent.Attributes,
		Path: t.selectUnusedName(t.findByID(sent.ParentId), sent.Path)}
	return t.executeCommit(&journalpb.Commit{Operations: []*operation{creation}, Pins: commit.Pins})
}

// selectUnusedName returns name, or "stem (2).ext" and so on if that is in use. Companions get the label of their primary file.
func (t *transaction) selectUnusedName(directory *entry, name string) string {
	if matching := t.findFileSetName(directory, name); matching != "" {
		return matching
	}
	for number := 1; ; number++ {
		if candidate := t.formatCandidateName(name, number); t.isNameUnused(directory, candidate) {
			return candidate
		}
	}
}

// getFileSetOrigin returns the origin of the command, and whether version 5's rules for the names of a file set apply.
func (t *transaction) getFileSetOrigin() (origin api.LinkOrigin, hasFileSet bool) {
	origin, _ = api.ParseLinkOrigin(t.command.Device)
	return origin, origin.FileSet != "" && t.shard.FormatVersion >= 5
}

// formatCandidateName returns the form of name that has number, which starts at 1.
func (t *transaction) formatCandidateName(name string, number int) string {
	if number == 1 {
		return name
	}
	label := strconv.Itoa(number)
	if number > maxNumberedNames {
		uniqueID := t.command.IdempotencyId
		if origin, hasFileSet := t.getFileSetOrigin(); hasFileSet && number <= maxFileSetNames {
			hash := sha256.Sum256([]byte(origin.LinkID + "/" + origin.FileSet))
			uniqueID = hash[:]
		}
		label = hex.EncodeToString(uniqueID[:min(8, len(uniqueID))]) + "-" + label
	}
	originalPrimary := companions.GetPrimaryName(name)
	candidate := addNameLabel(originalPrimary, label)
	if name != originalPrimary {
		return companions.RenameCompanion(name, candidate)
	}
	return candidate
}

// findFileSetName returns the unused form of name that matches the latest part of the command's file set, or "".
// That part may have left directory since, and so may the files that made it skip the lower numbers.
func (t *transaction) findFileSetName(directory *entry, name string) (matching string) {
	origin, hasFileSet := t.getFileSetOrigin()
	var latestSeq uint64
	for number, wasUsed := 1, hasFileSet; wasUsed && number <= maxFileSetNames; number++ {
		candidate := t.formatCandidateName(name, number)
		wasUsed = false
		for _, related := range listRelatedNames(candidate) {
			for fileID, lifetime := range t.scanLinkHistory(directory.node, api.FoldName(related)) {
				partOrigin, _ := api.ParseLinkOrigin(t.getCommittedView().withSeq(lifetime.start).getNode(fileID).GetDevice())
				if wasUsed = true; origin.IsInSameFileSet(partOrigin) && lifetime.start > latestSeq && t.isNameUnused(directory, candidate) {
					matching, latestSeq = candidate, lifetime.start
				}
				break
			}
		}
	}
	return matching
}

// listRelatedNames returns the names of the group of companions to which name belongs.
func listRelatedNames(name string) []string {
	primaryName := companions.GetPrimaryName(api.FoldName(name)) // A device may ignore the case of a suffix.
	return append(companions.ListCompanionNames(primaryName), primaryName)
}

// isNameUnused also requires that name would form a group of companions only with files of the command's file set.
// A database would otherwise apply the log of another database, or of another version.
func (t *transaction) isNameUnused(directory *entry, name string) bool {
	origin, _ := api.ParseLinkOrigin(t.command.Device)
	for _, related := range listRelatedNames(name) {
		if sibling := t.findChild(directory, related); sibling != nil {
			if siblingOrigin, _ := api.ParseLinkOrigin(sibling.Device); !origin.IsInSameFileSet(siblingOrigin) {
				return false
			}
		}
	}
	return t.findChild(directory, name) == nil
}

// addNameLabel inserts " (label)" before the extension of name, and leaves room for the suffix of a companion.
func addNameLabel(name, label string) string {
	extension := path.Ext(name)
	if len(extension) > maxExtensionBytes {
		extension = ""
	}
	stem, suffix := strings.TrimSuffix(name, extension), " ("+label+")"+extension
	return strings.ToValidUTF8(stem[:min(len(stem), api.MaxNameBytes-len("-journal")-len(suffix))], "") + suffix
}
