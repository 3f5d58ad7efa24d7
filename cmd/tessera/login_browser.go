package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/pkg/browser"

	"github.com/tessera-drive/tessera/api"
)

const browserLoginTimeout = 10 * time.Minute

// authorizeInBrowser uses a loopback redirect (RFC 8252): after the user has signed in and
// confirmed, the web interface creates an invitation and passes it to this process.
func (o *loginOptions) authorizeInBrowser(ctx context.Context) (api.Invitation, error) {
	ctx, cancel := context.WithTimeout(ctx, browserLoginTimeout)
	defer cancel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return api.Invitation{}, err
	}
	state, invitations := rand.Text(), make(chan api.Invitation, 1)
	server := &http.Server{Handler: newCallbackHandler(state, invitations), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // It returns when the server is closed.
	defer server.Close()

	gatewayURL, _, _ := strings.Cut(o.URL, ",")
	location := fmt.Sprintf("%s/#/authorize/%d/%s/%s",
		strings.TrimRight(gatewayURL, "/ "), listener.Addr().(*net.TCPAddr).Port, state, url.PathEscape(o.deviceName))
	fmt.Fprintf(os.Stderr, "Sign in with a browser on this machine:\n%s\n", location)
	if !o.isBrowserDisabled {
		browser.Stdout, browser.Stderr = nil, nil
		go func() { _ = browser.OpenURL(location) }() // On failure the user opens the printed URL.
	}
	select {
	case invitation := <-invitations:
		return invitation, nil
	case <-ctx.Done():
		return api.Invitation{}, fmt.Errorf("wait up to %s for the browser: %w", browserLoginTimeout, ctx.Err())
	}
}

func newCallbackHandler(state string, invitations chan<- api.Invitation) http.HandlerFunc {
	const confirmation = "The device is authorized. Close this tab and return to the terminal.\n"
	return func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		if query.Get("state") != state {
			http.Error(writer, "parameter state does not belong to this sign-in", http.StatusBadRequest)
			return
		}
		// The response must be complete before the receiver closes the server.
		writer.Header().Set("Content-Length", fmt.Sprint(len(confirmation)))
		fmt.Fprint(writer, confirmation)
		_ = http.NewResponseController(writer).Flush() // The invitation is valid even if the tab is closed.
		select {
		case invitations <- api.Invitation{User: query.Get("user"), Code: query.Get("code")}:
		default:
		}
	}
}
