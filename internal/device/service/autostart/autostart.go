// Package autostart registers the background service with the platform, which starts it at login and after a crash.
package autostart

import (
	"context"
	"encoding/xml"
	"fmt"
	"os"
	"os/exec"
	"strings"
)

// Entry describes the service.
type Entry struct {
	// Executable is an absolute path.
	Executable string
	// LogPath receives the log where the platform has no journal.
	LogPath string
	// Environment has elements of the form NAME=VALUE. Windows passes the user's own variables instead.
	Environment []string
}

// inheritedVariables must be the same in the service as in the commands. The login is not among them: the service reads the saved one.
var inheritedVariables = []string{
	"XDG_CONFIG_HOME", "XDG_CACHE_HOME", "XDG_DATA_HOME", "XDG_STATE_HOME", "TESSERA_CACHE_URL", "HTTPS_PROXY", "https_proxy", "HTTP_PROXY", "http_proxy", "NO_PROXY", "no_proxy",
}

// NewEntry describes the running executable and its environment.
func NewEntry(logPath string) (entry Entry, err error) {
	for _, name := range inheritedVariables {
		if value := os.Getenv(name); value != "" {
			entry.Environment = append(entry.Environment, name+"="+value)
		}
	}
	entry.LogPath = logPath
	entry.Executable, err = os.Executable()
	return entry, err
}

// RunCommand returns the output of a failed command in its error.
func RunCommand(ctx context.Context, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, strings.TrimSpace(string(output)))
	}
	return nil
}

// quoteSystemdWord follows systemd.syntax(7). A % would start a specifier.
func quoteSystemdWord(word string) string {
	quoted := []byte{'"'}
	for _, character := range []byte(word) {
		switch {
		case character == '%':
			quoted = append(quoted, "%%"...)
		case character < ' ' || character > '~' || character == '"' || character == '\\':
			quoted = fmt.Appendf(quoted, `\x%02x`, character)
		default:
			quoted = append(quoted, character)
		}
	}
	return string(append(quoted, '"'))
}

// FormatSystemdUnit passes the executable as an argument of sh, because systemd refuses one whose path has a quote or a backslash.
func (e Entry) FormatSystemdUnit() string {
	var environment strings.Builder
	for _, variable := range e.Environment {
		fmt.Fprintf(&environment, "Environment=%s\n", quoteSystemdWord(variable))
	}
	return fmt.Sprintf(`[Unit]
Description=Tessera Drive
StartLimitIntervalSec=0

[Service]
ExecStart=/bin/sh -c 'exec "$$0" service run' %s
%sSyslogIdentifier=tessera
Restart=always
RestartSec=2

[Install]
WantedBy=default.target
`, quoteSystemdWord(strings.ReplaceAll(e.Executable, "$", "$$")), &environment)
}

const launchdLabel = "com.github.tessera-drive.service"

func escapeXML(text string) string {
	var escaped strings.Builder
	_ = xml.EscapeText(&escaped, []byte(text)) // A Builder does not fail.
	return escaped.String()
}

// FormatLaunchdAgent follows launchd.plist(5).
func (e Entry) FormatLaunchdAgent() string {
	var environment strings.Builder
	for _, variable := range e.Environment {
		name, value, _ := strings.Cut(variable, "=")
		fmt.Fprintf(&environment, "<key>%s</key><string>%s</string>", name, escapeXML(value))
	}
	return xml.Header + fmt.Sprintf(`<!DOCTYPE plist PUBLIC "-//Apple//DTD PLIST 1.0//EN" "http://www.apple.com/DTDs/PropertyList-1.0.dtd">
<plist version="1.0">
<dict>
  <key>Label</key><string>%s</string>
  <key>ProgramArguments</key><array><string>%s</string><string>service</string><string>run</string></array>
  <key>EnvironmentVariables</key><dict>%s</dict>
  <key>StandardErrorPath</key><string>%s</string>
  <key>RunAtLoad</key><true/>
  <key>KeepAlive</key><true/>
</dict>
</plist>
`, launchdLabel, escapeXML(e.Executable), &environment, escapeXML(e.LogPath))
}
