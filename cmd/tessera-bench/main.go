// Command tessera-bench is the load generator, fault injector and history checker of Tessera Drive.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tessera-drive/tessera/internal/bench/report"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

func main() {
	root := &cobra.Command{
		Use: "tessera-bench", Short: "Measure a cluster and check its guarantees", SilenceErrors: true, SilenceUsage: true,
	}
	root.AddCommand(newRunCommand(), newSearchCommand(), newChaosCommand(), newWorkerCommand(), newMergeCommand(), newFillCommand())
	isVerbose := root.PersistentFlags().BoolP("verbose", "v", false, "log each setup phase and fault")
	exitStatus := exitUsage
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := errors.Join(command.ValidateRequiredFlags(), command.ValidateFlagGroups()); err != nil {
			return err
		}
		if log.SetFlags(log.Lmicroseconds); *isVerbose {
			slog.SetLogLoggerLevel(slog.LevelDebug)
		}
		exitStatus = exitFailure
		return nil
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "tessera-bench:", err)
		os.Exit(exitStatus)
	}
}

// publishReport writes outcome to path, unless path is empty, and returns an error if it has violations.
func publishReport(outcome *report.Report, path string) (err error) {
	if path != "" {
		err = report.WriteJSON(path, outcome)
	}
	if outcome.ViolationCount > 0 {
		err = errors.Join(err, fmt.Errorf("found %d violations", outcome.ViolationCount))
	}
	return err
}
