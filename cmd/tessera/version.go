package main

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// version is set by the linker in release builds.
var version string

func init() {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" {
		version = info.Main.Version
	}
	rootCommand.Version = version
	rootCommand.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			platform := runtime.GOOS + "/" + runtime.GOARCH
			report := map[string]string{"version": version, "go": runtime.Version(), "platform": platform}
			return printResult(report, "tessera %s (%s, %s)", version, runtime.Version(), platform)
		},
	})
}
