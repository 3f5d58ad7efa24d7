package ticketkey

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/internal/transport/ticketkey/ticketkeypb"
)

func TestExpiredKeyIsDroppedAndNotImportedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyring := NewKeyring(nil)
		first, exported := keyring.getEncryptionKey(), keyring.ExportKeys()
		for range keyLifetime/RotationInterval + 1 {
			require.NotNil(t, keyring.findDecryptionKey(first.id[:]))
			time.Sleep(RotationInterval)
			keyring.RotateKey(func() {})
		}
		keyring.ImportKeys(exported)
		require.Nil(t, keyring.findDecryptionKey(first.id[:]))
	})
}

func TestNewKeyIsDistributedBeforeItEncrypts(t *testing.T) {
	keyring, peer := NewKeyring(nil), NewKeyring(nil)
	previous, peerKey := keyring.getEncryptionKey(), peer.getEncryptionKey()
	keyring.RotateKey(func() {
		require.Same(t, previous, keyring.getEncryptionKey())
		peer.ImportKeys(keyring.ExportKeys())
	})
	require.NotEqual(t, previous.id, keyring.getEncryptionKey().id)
	require.NotNil(t, peer.findDecryptionKey(keyring.getEncryptionKey().id[:]))
	require.Same(t, peerKey, peer.getEncryptionKey(), "an imported key must never encrypt")
}

func TestKeyCountIsBoundedAndTheEncryptionKeyIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keyring, list := NewKeyring(nil), &ticketkeypb.KeyList{}
		time.Sleep(time.Second)
		for range 2 * maxKeyCount {
			list.Keys = append(list.Keys, generateRecord())
		}
		keyring.ImportKeys(list)
		require.Len(t, keyring.ExportKeys().Keys, maxKeyCount+1)
		require.NotNil(t, keyring.findDecryptionKey(keyring.getEncryptionKey().id[:]))
	})
}

func TestKeyFromTheFarFutureIsNotImported(t *testing.T) {
	keyring, record := NewKeyring(nil), generateRecord()
	record.CreatedUnixMs += 2 * keyLifetime.Milliseconds()
	keyring.ImportKeys(&ticketkeypb.KeyList{Keys: []*ticketkeypb.Key{record}})
	require.Len(t, keyring.ExportKeys().Keys, 1)
}
