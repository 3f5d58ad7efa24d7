package ipc

import (
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// An abstract socket needs no file, and has no permissions; verifyPeer replaces them.
func getSocketAddress(directory string) string { return "@" + getSocketName(directory) }

func listenOnSocket(directory string) (net.Listener, error) {
	return net.Listen("unix", getSocketAddress(directory))
}

func verifyPeer(connection net.Conn) error {
	socket, err := connection.(*net.UnixConn).SyscallConn()
	if err != nil {
		return err
	}
	var peer *unix.Ucred
	controlErr := socket.Control(func(descriptor uintptr) {
		peer, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err = errors.Join(err, controlErr); err != nil {
		return err
	}
	if userID := os.Geteuid(); userID != 0 && peer.Uid != 0 && int(peer.Uid) != userID {
		return fmt.Errorf("the sync client runs as user %d, expected %d", peer.Uid, userID)
	}
	return nil
}
