package ticketkey

import (
	"crypto/tls"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzUnissuedTicketSelectsFullHandshake(f *testing.F) {
	keyring, server := NewKeyring(nil), new(tls.Config)
	keyring.ConfigureServer(server)
	f.Add(make([]byte, 100), true)
	f.Fuzz(func(t *testing.T, ticket []byte, hasKeyID bool) {
		if hasKeyID {
			ticket = slices.Concat(keyring.getEncryptionKey().id[:], ticket)
		}
		session, err := server.UnwrapSession(ticket, tls.ConnectionState{Version: tls.VersionTLS13})
		require.NoError(t, err)
		require.Nil(t, session)
	})
}
