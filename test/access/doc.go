// Package access tests invitations, browser sessions, OpenID Connect and share links on real processes, without a browser.
package access
