//go:build !linux

package ipc

import (
	"net"
	"os"
	"path/filepath"
)

func getSocketAddress(directory string) string {
	return filepath.Join(os.TempDir(), getSocketName(directory))
}

func listenOnSocket(directory string) (net.Listener, error) {
	_ = os.Remove(getSocketAddress(directory)) // Left by a crash: the caller holds the directory's lock.
	return net.Listen("unix", getSocketAddress(directory))
}

// verifyPeer accepts everyone, because the temporary directory is private to the user on macOS and Windows.
func verifyPeer(net.Conn) error { return nil }
