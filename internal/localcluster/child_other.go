//go:build !linux

package localcluster

import (
	"os/exec"
	"syscall"
)

func newChildAttributes() *syscall.SysProcAttr { return nil }

func startServerProcess(command *exec.Cmd) error { return command.Start() }
