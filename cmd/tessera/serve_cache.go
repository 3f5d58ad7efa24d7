package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/bytesize"
	"github.com/tessera-drive/tessera/internal/officecache"
)

const (
	minCacheSize = 1 << 20
	// cacheRetryTimeout is short, because a device whose fetch fails asks a gateway itself.
	cacheRetryTimeout = 5 * time.Second
)

type cacheFlags struct {
	config                                 officecache.Config
	gateways                               []string
	size, caFile, certificateFile, keyFile string
}

func newServeCacheCommand() *cobra.Command {
	var options cacheFlags
	var configFile string
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   "cache --url GATEWAY_URLS --data-directory DIR --size SIZE",
		Short: "Run an office cache",
		Long: `Run an office cache until SIGINT or SIGTERM. It fetches each block across the
office's link once. It needs no credential, and holds only encrypted blocks.

Devices find it through the cluster setting cache.offices, or TESSERA_CACHE_URL.

` + optionSourcesHelp,
		Example: "  tessera serve cache --url https://drive.example.com --data-directory /var/cache/tessera --size 500GB",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := errors.Join(applyEnvironment(command.Flags()), applyConfigFile(command.Flags(), &configFile)); err != nil {
				return exitError{err, exitUsage}
			}
			if err := options.completeConfig(); err != nil {
				return exitError{err, exitUsage}
			}
			options.config.Logger = newLogger(logLevel)
			return officecache.Run(command.Context(), options.config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&configFile, "config", "", "TOML `file` whose keys are the names of these flags")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	flags.StringSliceVar(&options.gateways, "url", nil, "base `URLs` of the gateways (required)")
	flags.StringVar(&options.caFile, "ca-file", os.Getenv("TESSERA_CA_FILE"), "PEM `file` of the authority of the gateways' certificates (default: the system's)")
	flags.StringVar(&options.config.DataDirectory, "data-directory", "", "`directory` of the cached blocks (required)")
	flags.StringVar(&options.size, "size", "", "most disk space for blocks, as a `size` such as 500GB (required)")
	flags.DurationVar(&options.config.Retention, "retention", officecache.DefaultRetention, "`time` after which a block that no device has requested is deleted")
	flags.StringVar(&options.config.ListenAddress, "listen", ":7440", "`address` for connections from devices")
	flags.StringVar(&options.config.MonitoringAddress, "monitoring-listen", "127.0.0.1:7441", "unauthenticated `address` for metrics, health and profiles; empty disables it")
	flags.StringVar(&options.certificateFile, "http-certificate", "", "PEM certificate `file` for devices (default: plain HTTP, which carries only encrypted blocks)")
	flags.StringVar(&options.keyFile, "http-key", "", "PEM key `file` of --http-certificate")
	return command
}

// completeConfig validates the flags, and sets the fields of config that derive from them.
func (f *cacheFlags) completeConfig() error {
	if len(f.gateways) == 0 || f.config.DataDirectory == "" || f.size == "" {
		return errors.New("--url, --data-directory and --size are required")
	}
	size, err := bytesize.Parse(f.size)
	if err != nil || size < minCacheSize || size > math.MaxInt64 {
		return fmt.Errorf("--size is %q, expected a size of at least 1MiB, such as 500GB", f.size)
	}
	if f.config.Capacity = int64(size); f.config.Retention <= 0 {
		return fmt.Errorf("--retention is %s, expected a positive duration", f.config.Retention)
	}
	if f.certificateFile != "" || f.keyFile != "" {
		certificate, err := tls.LoadX509KeyPair(f.certificateFile, f.keyFile)
		if err != nil {
			return fmt.Errorf("load --http-certificate %q and --http-key %q: %w", f.certificateFile, f.keyFile, err)
		}
		f.config.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}
	}
	gatewayTLS, err := client.LoadTLSConfig(f.caFile)
	if err != nil {
		return err
	}
	f.config.Gateways, err = client.New(client.Config{Gateways: f.gateways, TLS: gatewayTLS, RetryTimeout: cacheRetryTimeout})
	return err
}
