package journal

import (
	"errors"
	"fmt"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

// CodeStalePins refuses a command whose pins precede the GC fence, or do not
// cover the source of a copy or restore. It never reaches a device.
const CodeStalePins api.Code = "stale_pins"

// refusal is the reason for which a command or query had no effect. Nil means success.
type refusal = journalpb.Refusal

func newRefusal(code api.Code, format string, arguments ...any) *refusal {
	return &refusal{Code: string(code), Detail: fmt.Sprintf(format, arguments...)}
}

func newConflict(currentRevision uint64, format string, arguments ...any) *refusal {
	conflict := newRefusal(api.CodeConflict, format, arguments...)
	conflict.CurrentRevision = &currentRevision
	return conflict
}

// convertValidationError returns nil if err is nil.
func convertValidationError(err error) *refusal {
	if err == nil {
		return nil
	}
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return newRefusal(problem.Code, "%s", problem.Detail)
	}
	return newRefusal(api.CodeInvalidRequest, "%v", err)
}
