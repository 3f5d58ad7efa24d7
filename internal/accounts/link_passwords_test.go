package accounts

import (
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tessera-drive/tessera/api"
)

func TestParallelWrongPasswordsAreCounted(t *testing.T) {
	passwords, now := NewLinkPasswords(), time.Unix(1e9, 0)
	hash, err := passwords.HashPassword(t.Context(), "caf\u00e9 au lait")
	require.NoError(t, err)
	link := &ShareLink{Id: "first", PasswordHash: hash}
	var wrongCount atomic.Int64
	var guessers sync.WaitGroup
	for range 4 {
		guessers.Go(func() {
			for code := api.Code(""); code != api.CodeTooManyAttempts; {
				if code = api.GetCode(passwords.VerifyPassword(t.Context(), link, "guess", now)); code == api.CodePasswordRequired {
					wrongCount.Add(1)
				}
			}
		})
	}
	guessers.Wait()
	require.EqualValues(t, maxFailedAttempts, wrongCount.Load())
	const decomposed = "cafe\u0301 au lait"
	require.ErrorIs(t, passwords.VerifyPassword(t.Context(), link, decomposed, now), errTooManyAttempts)
	require.NoError(t, passwords.VerifyPassword(t.Context(), &ShareLink{Id: "second", PasswordHash: hash}, decomposed, now))
	require.NoError(t, passwords.VerifyPassword(t.Context(), link, decomposed, now.Add(attemptInterval+time.Second)))
}

// An earlier release compares ShareLink.TokenHash with the plain hash of the token.
func TestRestrictedLinkMatchesNoTokenWithoutItsFields(t *testing.T) {
	plain := sha256.Sum256([]byte("token"))
	require.Equal(t, plain[:], bindTokenHash(plain, &ShareLink{Label: "label"}))
	seen := map[string]bool{string(plain[:]): true}
	for _, link := range []*ShareLink{{PasswordHash: []byte{1}}, {UploadLimitBytes: 1}, {PasswordHash: []byte{1}, UploadLimitBytes: 1}} {
		stored := string(bindTokenHash(plain, link))
		require.False(t, seen[stored])
		seen[stored] = true
	}
}
