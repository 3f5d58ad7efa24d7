package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tessera-drive/tessera/internal/cluster/control/agent"
	"github.com/tessera-drive/tessera/internal/cluster/node"
	"github.com/tessera-drive/tessera/internal/gateway"
	metadata "github.com/tessera-drive/tessera/internal/metadata/server"
	storage "github.com/tessera-drive/tessera/internal/storage/server"
)

const optionSourcesHelp = `Each option can also be a key of the TOML file given by --config, or an
environment variable such as TESSERA_NODE_DATA_DIRECTORY. A flag overrides the
environment, which overrides the file.`

func init() {
	rootCommand.AddCommand(newParentCommand("serve", "Run one node of a cluster, or an office cache", groupOperation,
		newServeCommand(node.RoleMetadata, 7410, metadata.Run),
		newServeCommand(node.RoleStorage, 7420, storage.Run),
		newServeCommand(node.RoleGateway, 7430, gateway.Run),
		newServeCacheCommand(),
	))
}

func newServeCommand(role node.Role, defaultPort int, runRole func(context.Context, *node.Runtime) error) *cobra.Command {
	config := node.Config{Role: role, ReportUnusable: agent.ReportUnusable}
	var configFile string
	var logLevel slog.Level
	command := &cobra.Command{
		Use:   string(role),
		Short: fmt.Sprintf("Run a %s node", role),
		Long: fmt.Sprintf(`Run a %s node until SIGINT or SIGTERM.

`, role) + optionSourcesHelp,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := errors.Join(applyEnvironment(command.Flags()), applyConfigFile(command.Flags(), &configFile)); err != nil {
				return exitError{err, exitUsage}
			}
			return node.Run(command.Context(), config, newLogger(logLevel), runRole)
		},
	}
	flags := command.Flags()
	flags.StringVar(&configFile, "config", "", "TOML `file` whose keys are the names of these flags")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	flags.StringVar(&config.NodeID, "id", "", "unique and permanent name of this node (required)")
	flags.StringVar(&config.Domain, "domain", "", "failure domain, such as a rack (required)")
	flags.StringVar(&config.Site, "site", "", "`name` of the data centre; a site has at most two failure domains (default: a cluster without sites)")
	flags.StringVar(&config.Host, "host", "", "name of the physical machine (default: the hostname)")
	flags.StringVar(&config.DataDirectory, "data-directory", "", "`directory` of this node's data (required)")
	flags.StringVar(&config.CredentialsDirectory, "credentials-directory", "", "`directory` of this node's key and certificate (required)")
	flags.StringVar(&config.JoinToken, "join-token", "", "`token` that is exchanged for a certificate on the first start")
	flags.StringSliceVar(&config.Seeds, "seeds", nil, "HOST:PORT `addresses` of metadata nodes (required)")
	flags.StringVar(&config.ListenAddress, "listen", fmt.Sprintf(":%d", defaultPort), "`address` for connections from other nodes")
	flags.StringVar(&config.AdvertisedAddress, "advertise", "", "`address` at which other nodes reach --listen (default: derived from the hostname)")
	flags.StringVar(&config.MonitoringAddress, "monitoring-listen", fmt.Sprintf("127.0.0.1:%d", defaultPort+1), "unauthenticated `address` for metrics, health and profiles; empty disables it")
	flags.Float64Var(&config.Weight, "weight", 0, "relative capacity of a storage node (default: its current weight or, for a new node, in proportion to its filesystem's size)")
	flags.IntVar(&config.CPUCount, "cpus", 0, "number of CPUs to use (default: all)")
	flags.BoolVar(&config.IsPlaintext, "plaintext", false, "disable TLS; loopback addresses only")
	flags.BoolVar(&config.IsHostSimulated, "simulate-host", false, "count this node as a separate machine, for trials; loopback addresses only")
	if role == node.RoleStorage {
		flags.StringVar(&config.IndexDirectory, "index-directory", "", "`directory` for the block index on a faster disk, which nodes can share (default: with the blocks)")
	}
	if role == node.RoleGateway {
		flags.StringVar(&config.HTTPAddress, "http-listen", ":7400", "`address` for connections from devices")
		flags.StringVar(&config.URL, "url", "", "base `URL` at which devices reach this gateway (default: derived from the hostname)")
		flags.StringVar(&config.HTTPCertificateFile, "http-certificate", "", "PEM certificate `file` for devices (default: issued by the cluster's authority)")
		flags.StringVar(&config.HTTPKeyFile, "http-key", "", "PEM key `file` of --http-certificate")
	}
	return command
}

func newLogger(level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if isJSONOutput {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}

// applyEnvironment sets each unset flag from its environment variable.
func applyEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "TESSERA_NODE_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value, isSet := os.LookupEnv(variable); isSet && !flag.Changed {
			if setError := flags.Set(flag.Name, strings.TrimSpace(value)); setError != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", variable, setError))
			}
		}
	})
	return err
}

// applyConfigFile sets each unset flag from the TOML file at *path, which the environment may have set.
func applyConfigFile(flags *pflag.FlagSet, path *string) error {
	if *path == "" {
		return nil
	}
	var values map[string]any
	if _, err := toml.DecodeFile(*path, &values); err != nil {
		return fmt.Errorf("config file %s: %w", *path, err)
	}
	for key, value := range values {
		if flags.Lookup(key) == nil {
			return fmt.Errorf("config file %s: unknown key %q; keys are flag names such as data-directory", *path, key)
		}
		if flags.Changed(key) {
			continue
		}
		elements, isArray := value.([]any)
		if !isArray {
			elements = []any{value}
		}
		for _, element := range elements {
			if err := flags.Set(key, fmt.Sprint(element)); err != nil {
				return fmt.Errorf("config file %s: %w", *path, err)
			}
		}
	}
	return nil
}
