package main

import (
	"context"
	"os"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/tessera-drive/tessera/client"
	"github.com/tessera-drive/tessera/internal/base/terminal"
)

const minProgressBarSize = 16 << 20

// newProgressBar returns a bar that is visible only for a long transfer on a terminal.
func newProgressBar(size int64, description string) *progressbar.ProgressBar {
	if size < minProgressBarSize || !term.IsTerminal(int(os.Stderr.Fd())) {
		return progressbar.NewOptions64(size, progressbar.OptionSetVisibility(false))
	}
	return progressbar.DefaultBytes(size, terminal.Escape(description))
}

// showTreeProgress returns a context in which a tree operation of several commits shows a bar on a terminal.
func showTreeProgress(ctx context.Context, description string) context.Context {
	var bar *progressbar.ProgressBar
	return client.WithTreeProgress(ctx, func(doneCount, totalCount int) {
		if bar == nil && doneCount < totalCount && term.IsTerminal(int(os.Stderr.Fd())) {
			bar = progressbar.Default(int64(totalCount), description)
		}
		if bar != nil {
			bar.ChangeMax(totalCount)
			_ = bar.Set(doneCount) // A display error must not stop the operation.
		}
	})
}
