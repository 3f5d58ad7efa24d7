package revocations

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/accounts"
)

func TestStoreKeepsTheNewestGrantsOfEachKindAcrossATornWrite(t *testing.T) {
	const maxCount = 3
	path := filepath.Join(t.TempDir(), fileName)
	opened, err := openStore(path, maxCount)
	require.NoError(t, err)
	storeRecord := func(added record) {
		opened.addRecord(added)
		_, err := opened.flush()
		require.NoError(t, err)
	}
	newSession := func(index int) accounts.Grant {
		return accounts.Grant{Kind: accounts.GrantSession, ID: fmt.Sprint(index)}
	}
	link := accounts.Grant{Kind: accounts.GrantLink, Namespace: 1<<64 - 1, ID: "link"}
	storeRecord(record{Revoked: link})
	storeRecord(record{RepeatedHistoryID: "history"})
	for index := range 20 {
		storeRecord(record{Revoked: newSession(index / 2)})
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(content), `"id":"0"`, "the file must be compacted")
	require.NoError(t, os.WriteFile(path, append(content, `{"revo`...), 0o600))

	opened, err = openStore(path, maxCount)
	require.Error(t, err)
	storeRecord(record{Revoked: newSession(10)})
	opened, err = openStore(path, maxCount)
	require.NoError(t, err)
	grants, historyID := opened.listGrants()
	require.ElementsMatch(t, []accounts.Grant{link, newSession(8), newSession(9), newSession(10)}, grants)
	require.Equal(t, "history", historyID)
}
