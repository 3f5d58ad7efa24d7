// Package browser tests the web interface in headless Chromium against a real cluster:
//
//	go test -tags browser ./test/browser [-screenshots DIRECTORY]
//
// Chromium or Chrome must be on PATH.
package browser
