package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/metadata/journal/journalpb"
)

func TestRepeatedRemovalIsNotAttributedToTheMember(t *testing.T) {
	for isRepeated, expected := range map[bool][]string{false: {"ben", "ben"}, true: {"", "ben repeated in a new history"}} {
		removal := &journalpb.Command_SetMember{SetMember: &journalpb.SetMember{User: "ben", IsRepeated: isRepeated}}
		event := convertRecord(&journalpb.AuditRecord{Command: &journalpb.Command{User: "ben", Action: removal}})
		require.Equal(t, expected, []string{event.User, event.Detail})
	}
}
