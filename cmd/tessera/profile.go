package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/atomicfile"
	"github.com/tessera-drive/tessera/internal/base/terminal"
)

const profileFormatVersion = 1

// profile holds the credentials with which client commands connect.
type profile struct {
	FormatVersion int    `json:"format_version"`
	URL           string `json:"url"` // Comma-separated gateways.
	Token         string `json:"token"`
	CAFile        string `json:"ca_file"`

	// onGatewaysChanged is client.Config.OnGatewaysChanged.
	onGatewaysChanged func(gateways []string)
}

func getProfilePath() (string, error) {
	directory, err := os.UserConfigDir()
	return filepath.Join(directory, "tessera", "profile.json"), err
}

// loadProfile combines the environment with the saved profile. The saved
// profile is ignored if TESSERA_URL is set, so its token never reaches another server.
func loadProfile() (profile, error) {
	current := profile{URL: os.Getenv("TESSERA_URL")}
	if current.URL == "" {
		path, err := getProfilePath()
		if err == nil {
			err = atomicfile.ReadVersionedJSON(path, profileFormatVersion, &current)
		}
		if errors.Is(err, atomicfile.ErrUnsupportedFormat) {
			return current, err
		} else if err != nil {
			return current, fmt.Errorf("run \"tessera login\", or set TESSERA_URL and TESSERA_TOKEN: %w", err)
		}
		current.onGatewaysChanged = current.saveGateways
	}
	current.Token = cmp.Or(trimToken(os.Getenv("TESSERA_TOKEN")), current.Token)
	current.CAFile = cmp.Or(os.Getenv("TESSERA_CA_FILE"), current.CAFile)
	if current.Token == "" {
		return current, errors.New("TESSERA_URL is set but TESSERA_TOKEN is not")
	}
	return current, nil
}

// save makes p the profile of later commands.
func (p profile) save() error {
	path, err := getProfilePath()
	if err == nil && p.CAFile != "" {
		p.CAFile, err = filepath.Abs(p.CAFile)
	}
	if err != nil {
		return err
	}
	if err := atomicfile.CreateDirectory(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	p.FormatVersion = profileFormatVersion
	return atomicfile.WriteJSON(path, p)
}

// saveGateways updates the saved profile, unless a login has replaced p since it was read.
func (p profile) saveGateways(gateways []string) {
	var saved profile
	if path, err := getProfilePath(); err == nil && atomicfile.ReadJSON(path, &saved) == nil && saved.Token == p.Token {
		saved.URL = strings.Join(gateways, ",")
		_ = saved.save() // The next command tries again.
	}
}

func (p profile) newConfig() (client.Config, error) {
	tlsConfig, err := client.LoadTLSConfig(p.CAFile)
	return client.Config{
		Gateways: strings.Split(p.URL, ","), Token: p.Token, TLS: tlsConfig, OnGatewaysChanged: p.onGatewaysChanged,
		CacheURL: trimToken(os.Getenv("TESSERA_CACHE_URL")), OnCacheFailure: printCacheFailure,
	}, err
}

func printCacheFailure(err error) { fmt.Fprintln(os.Stderr, "Warning:", terminal.Escape(err.Error())) }

func (p profile) newClient() (*client.Client, error) {
	config, err := p.newConfig()
	if err != nil {
		return nil, err
	}
	return client.New(config)
}

// connect returns a client for the current profile.
func connect() (*client.Client, error) {
	current, err := loadProfile()
	if err != nil {
		return nil, err
	}
	return current.newClient()
}

// withClient adapts run to cobra's RunE.
func withClient(run func(command *cobra.Command, sdk *client.Client, arguments []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		sdk, err := connect()
		if err != nil {
			return err
		}
		defer sdk.Close()
		return run(command, sdk, arguments)
	}
}

// trimToken removes the byte order mark and the line ending that a text editor adds.
func trimToken(text string) string { return strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")) }
