// Command tessera is the server, sync client and administration tool of Tessera Drive.
//
// Each subcommand has a file, whose init function adds it to rootCommand.
package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/api"
	"github.com/tessera-drive/tessera/internal/base/terminal"
)

// Exit statuses.
const (
	exitFailure  = 1
	exitUsage    = 2
	exitConflict = 3
)

// Sections of the help text.
const (
	groupSync      = "sync"
	groupFiles     = "files"
	groupSharing   = "sharing"
	groupOperation = "operation"
)

var rootCommand = &cobra.Command{
	Use:           "tessera",
	Short:         "Replicated file storage and directory sync",
	SilenceErrors: true,
	SilenceUsage:  true,
}

// exitError is an error with a specific exit status.
type exitError struct {
	error
	status int
}

func newUsageError(format string, arguments ...any) error {
	return exitError{fmt.Errorf(format, arguments...), exitUsage}
}

// newParentCommand returns a command that only holds subcommands, and refuses unknown ones.
func newParentCommand(use, short, groupID string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: use, Short: short, GroupID: groupID, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

func main() {
	rootCommand.AddGroup(
		&cobra.Group{ID: groupSync, Title: "Sync:"}, &cobra.Group{ID: groupFiles, Title: "Files:"},
		&cobra.Group{ID: groupSharing, Title: "Sharing:"}, &cobra.Group{ID: groupOperation, Title: "Operation:"},
	)
	requireDecimalFlags(rootCommand)
	// An error before the command runs is a usage error.
	defaultStatus := exitUsage
	rootCommand.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups()); err != nil {
			return err
		}
		defaultStatus = exitFailure
		return nil
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	command, err := rootCommand.ExecuteContextC(ctx)
	if stop(); err == nil {
		return
	}
	for line := range strings.SplitSeq(strings.TrimSpace(err.Error()), "\n") {
		fmt.Fprintln(os.Stderr, "tessera:", terminal.Escape(strings.TrimSpace(line)))
	}
	if _, isUnknown := errors.AsType[x509.UnknownAuthorityError](err); isUnknown {
		fmt.Fprintln(os.Stderr, "Pass the cluster's ca.pem with \"tessera login --ca-file\" or TESSERA_CA_FILE.")
	}
	status := getExitStatus(err, defaultStatus)
	if status == exitUsage {
		fmt.Fprintf(os.Stderr, "Usage: %s\nRun \"%s --help\" for details.\n", command.UseLine(), command.CommandPath())
	}
	os.Exit(status)
}

func getExitStatus(err error, defaultStatus int) int {
	if explicit, ok := errors.AsType[exitError](err); ok {
		return explicit.status
	}
	if api.GetCode(err) == api.CodeConflict {
		return exitConflict
	}
	return defaultStatus
}
