//go:build !linux

package localcluster

import "syscall"

func newChildAttributes() *syscall.SysProcAttr { return nil }
