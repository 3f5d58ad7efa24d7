package main

import (
	"crypto/sha256"
	"fmt"
	"os"

	"github.com/tessera-drive/tessera/internal/device/syncer"
)

// loadLogin is syncer.Config.LoadLogin.
func loadLogin() (login syncer.Login, err error) {
	current, err := loadProfile()
	if err != nil {
		return login, err
	}
	// This read comes first, so that a concurrent change of the file changes the next fingerprint.
	certificates, _ := os.ReadFile(current.CAFile) // newConfig reports the error.
	login.Fingerprint = sha256.Sum256(fmt.Appendf(nil, "%q %q %q", current.URL, current.Token, certificates))
	login.Config, err = current.newConfig()
	return login, err
}
