package main

import (
	"os"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"github.com/tessera-drive/tessera/internal/terminal"
)

const minProgressBarSize = 16 << 20

// newProgressBar returns a bar that is visible only for a long transfer on a terminal.
func newProgressBar(size int64, description string) *progressbar.ProgressBar {
	if size < minProgressBarSize || !term.IsTerminal(int(os.Stderr.Fd())) {
		return progressbar.NewOptions64(size, progressbar.OptionSetVisibility(false))
	}
	return progressbar.DefaultBytes(size, terminal.Escape(description))
}
