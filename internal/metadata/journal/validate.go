package journal

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/api/wire"
	"github.com/tessera-drive/tessera/block"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// costPerOperation is the approximate number of keys that one operation writes.
const costPerOperation = 8

// An mtime outside these bounds has no RFC 3339 form in UTC, so its entry could not be sent as JSON.
var (
	minMtimeSeconds, _ = wire.EncodeTime(time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC))
	maxMtimeSeconds, _ = wire.EncodeTime(time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC))
)

// EstimateCost returns the approximate number of keys that command writes.
func EstimateCost(command *journalpb.Command) int {
	if command.GetExpirePages() != nil {
		return maxRemovedPagesPerCommand * block.PageLength
	}
	if command.GetRecordLostBlocks() != nil {
		return block.PageLength
	}
	if command.GetCountUsage() != nil || command.GetPurgeSuperseded() != nil {
		return maxCountedScanCost
	}
	cost := len(command.GetStagePage().GetBlocks())/block.PackedRefSize + len(command.GetDeleteAuditRecords().GetIds())
	for _, operation := range command.GetCommit().GetOperations() {
		cost += costPerOperation + countRefs(operation)
	}
	return max(cost, costPerOperation)
}

func countRefs(operation *journalpb.Operation) int {
	return len(operation.Blocks)/block.PackedRefSize + len(operation.PageHashes)/block.HashSize
}

// ValidateCommand returns an *api.Problem if command is malformed or exceeds a limit.
func ValidateCommand(command *journalpb.Command) error {
	if command.GetUploadLink() != nil || command.GetChargeUpload() != nil {
		if err := validateLinkCommand(command); err != nil {
			return err
		}
	}
	switch action := command.GetAction().(type) {
	case *journalpb.Command_Commit:
		return validateCommit(action.Commit)
	case *journalpb.Command_StagePage:
		if len(action.StagePage.Blocks) == 0 {
			return api.NewProblem(api.CodeInvalidRequest, "page has no blocks, expected 1 to %d", block.PageLength)
		}
		return cmp.Or(validateBlocks(action.StagePage.Blocks, block.PageLength), validateBlocks(action.StagePage.Pins.GetClaimedBlocks(), block.PageLength))
	case *journalpb.Command_CreateNamespace:
		return cmp.Or(api.ValidateName(action.CreateNamespace.Name), api.ValidateName(command.User))
	case *journalpb.Command_SetMember:
		if role := api.Role(action.SetMember.Role); role != "" && getRoleRank(role) == 0 {
			return api.NewProblem(api.CodeInvalidRequest, "role is %q, expected owner, editor or viewer", role)
		}
		return validatePrincipal(action.SetMember.User)
	case *journalpb.Command_UpdateNamespace:
		if quotaBytes := action.UpdateNamespace.GetQuotaBytes(); quotaBytes < 0 {
			return api.NewProblem(api.CodeInvalidRequest, "quota_bytes is %d, expected 0 or more", quotaBytes)
		} else if name := action.UpdateNamespace.Name; name != nil {
			return api.ValidateName(*name)
		}
	case *journalpb.Command_PurgeSuperseded:
		if count := len(action.PurgeSuperseded.Versions); count > api.MaxVersionsPerPurge {
			return api.NewProblem(api.CodeTooLarge, "the purge has %d versions, the limit is %d", count, api.MaxVersionsPerPurge)
		}
	case *journalpb.Command_AcquireLock:
		return api.ValidatePath(action.AcquireLock.Path)
	case *journalpb.Command_ReleaseLock:
		return api.ValidatePath(action.ReleaseLock.Path)
	case *journalpb.Command_Purge:
		if action.Purge.FileId == 0 {
			return api.ValidatePath(action.Purge.Path)
		}
	case nil:
		return api.NewProblem(api.CodeInvalidRequest, "command has no action")
	}
	return nil
}

func validateCommit(commit *journalpb.Commit) error {
	if len(commit.Operations) == 0 {
		return api.NewProblem(api.CodeInvalidRequest, "commit has no operations")
	}
	if len(commit.Operations) > api.MaxOperationsPerCommit {
		return api.NewProblem(api.CodeTooLarge, "commit has %d operations, the limit is %d", len(commit.Operations), api.MaxOperationsPerCommit)
	}
	refCount := 0
	for index, operation := range commit.Operations {
		if err := validateOperation(operation); err != nil {
			problem := convertValidationError(err).ToAPI()
			problem.OperationIndex = new(index)
			return problem
		}
		refCount += countRefs(operation)
	}
	if refCount > api.MaxRefsPerCommit {
		return api.NewProblem(api.CodeTooLarge, "commit has %d blocks and pages, the limit is %d", refCount, api.MaxRefsPerCommit)
	}
	return validateBlocks(commit.Pins.GetClaimedBlocks(), api.MaxRefsPerCommit)
}

func validateOperation(operation *journalpb.Operation) error {
	op := api.Op(operation.Op)
	if operation.FileId == 0 {
		if err := api.ValidatePath(operation.Path); err != nil {
			return err
		}
	}
	mtimeSeconds := operation.Attributes.GetMtimeSeconds()
	switch {
	case operation.FileId == rootID:
		return api.NewProblem(api.CodeInvalidRequest, "file_id is the root directory, which cannot be changed")
	case op != api.OpPut && len(operation.Blocks)+len(operation.PageHashes) > 0:
		return api.NewProblem(api.CodeInvalidRequest, "op %q does not accept blocks or pages", op)
	case op != api.OpSymlink && operation.Attributes.GetTarget() != "":
		return api.NewProblem(api.CodeInvalidRequest, "op %q does not accept a target", op)
	case mtimeSeconds < minMtimeSeconds || mtimeSeconds > maxMtimeSeconds:
		return api.NewProblem(api.CodeInvalidRequest, "mtime is outside the years 0 to 9999 in UTC")
	}
	if err := validateMark(operation); err != nil {
		return err
	}
	switch op {
	case api.OpPut:
		return validateContent(operation)
	case api.OpSymlink:
		return validateSymlinkTarget(operation.Attributes.GetTarget())
	case api.OpMove:
		return api.ValidatePath(operation.Destination)
	case api.OpCopy:
		if operation.SourceFileId == 0 {
			return api.ValidatePath(operation.Source)
		}
	case api.OpRestore:
		if operation.SourceRevision == 0 {
			return api.NewProblem(api.CodeInvalidRequest, "op %q requires a source_revision", op)
		}
	case api.OpMkdir, api.OpDelete, api.OpResolve, api.OpCheck:
	default:
		return api.NewProblem(api.CodeInvalidRequest, "op %q is unknown", op)
	}
	return nil
}

func validateContent(operation *journalpb.Operation) error {
	if len(operation.Blocks) > 0 && len(operation.PageHashes) > 0 {
		return api.NewProblem(api.CodeInvalidRequest, "operation has both blocks and pages")
	}
	if len(operation.PageHashes)%block.HashSize != 0 {
		return api.NewProblem(api.CodeInvalidRequest, "page hashes have %d bytes, expected a multiple of %d", len(operation.PageHashes), block.HashSize)
	}
	return validateBlocks(operation.Blocks, block.PageLength)
}

func validateSymlinkTarget(target string) error {
	if target == "" || len(target) > api.MaxPathBytes || !utf8.ValidString(target) || strings.ContainsRune(target, 0) {
		return api.NewProblem(api.CodeInvalidPath, "symlink target must be 1 to %d bytes of UTF-8 without NUL", api.MaxPathBytes)
	}
	return nil
}

func validateBlocks(packed []byte, maxCount int) error {
	if len(packed)%block.PackedRefSize != 0 {
		return api.NewProblem(api.CodeInvalidBlock, "block list has %d bytes, expected a multiple of %d", len(packed), block.PackedRefSize)
	}
	if count := len(packed) / block.PackedRefSize; count > maxCount {
		return api.NewProblem(api.CodeTooLarge, "block list has %d blocks, the limit is %d", count, maxCount)
	}
	for packedRef := range slices.Chunk(packed, block.PackedRefSize) {
		if err := block.UnpackRef(packedRef).Validate(); err != nil {
			return api.NewProblem(api.CodeInvalidBlock, "%v", err)
		}
	}
	return nil
}
