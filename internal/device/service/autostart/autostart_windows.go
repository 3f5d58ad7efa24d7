package autostart

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"syscall"
	"unicode/utf16"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

// The Run key needs no administrator. It restarts nothing, so its command is "service supervise".
const (
	runKeyPath       = `Software\Microsoft\Windows\CurrentVersion\Run`
	runValueName     = "Tessera Drive"
	maxRunValueCount = 260
)

func (e Entry) listArguments() []string { return []string{e.Executable, "service", "supervise"} }

// Register makes the service start at each login, and returns where that is recorded.
func (e Entry) Register() (location string, err error) {
	commandLine := windows.ComposeCommandLine(e.listArguments())
	if length := len(utf16.Encode([]rune(commandLine))); length > maxRunValueCount {
		return "", fmt.Errorf("the command %s has %d characters, and Windows starts at most %d; move tessera.exe to a shorter path", commandLine, length, maxRunValueCount)
	}
	key, _, err := registry.CreateKey(registry.CURRENT_USER, runKeyPath, registry.SET_VALUE)
	if err != nil {
		return "", err
	}
	defer key.Close()
	return `HKEY_CURRENT_USER\` + runKeyPath, key.SetStringValue(runValueName, commandLine) // REG_SZ expands no variables.
}

// Start starts the registered service, which outlasts the caller and its console.
func (e Entry) Start(context.Context) error {
	command := exec.Command(e.Executable, e.listArguments()[1:]...)
	HideConsole(command)
	if err := command.Start(); err != nil {
		return err
	}
	return command.Process.Release()
}

// Unregister succeeds if the service is not registered. The caller then stops any process that still runs.
func Unregister(context.Context) error {
	key, err := registry.OpenKey(registry.CURRENT_USER, runKeyPath, registry.SET_VALUE)
	if err == nil {
		defer key.Close()
		err = key.DeleteValue(runValueName)
	}
	if errors.Is(err, registry.ErrNotExist) {
		return nil
	}
	return err
}

// IsRegistered is false after Unregister.
func IsRegistered() bool {
	key, err := registry.OpenKey(registry.CURRENT_USER, runKeyPath, registry.QUERY_VALUE)
	if err == nil {
		defer key.Close()
		_, _, err = key.GetStringValue(runValueName)
	}
	return err == nil
}

// HideConsole keeps command from opening a window or sharing that of this process.
func HideConsole(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{CreationFlags: windows.CREATE_NO_WINDOW | windows.CREATE_NEW_PROCESS_GROUP}
}

// CloseConsole closes the window that Windows opens for a command of the Run key.
func CloseConsole() {
	_, _, _ = windows.NewLazySystemDLL("kernel32.dll").NewProc("FreeConsole").Call() // It fails if there is none.
}
