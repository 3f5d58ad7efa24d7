//go:build !linux

package webdav

import "testing"

func testUnconfirmedClient(t *testing.T, _ fixture) { t.Skip("socket filters need Linux") }
