package devcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
)

// Ports come from below Linux's ephemeral range, so that no outgoing connection takes one while its cluster is stopped.
const (
	firstPort = 10_000
	endPort   = 32_768
)

// reservePort binds a socket that never listens. A listener, which sets
// SO_REUSEADDR, can still bind the port, but reserveFreePort in another cluster
// cannot take it while the listener is down.
func (c *Cluster) reservePort(port int, mustBeUnused bool) error {
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	socket := os.NewFile(uintptr(descriptor), "port reservation")
	allowReuse := func() error { return syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) }
	if !mustBeUnused {
		err = allowReuse()
	}
	if err = errors.Join(err, syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}), allowReuse()); err != nil {
		socket.Close()
		return fmt.Errorf("reserve port %d: %w", port, err)
	}
	c.heldFiles = append(c.heldFiles, socket)
	return nil
}

func (c *Cluster) reserveFreePort() (port int, err error) {
	for range 1000 {
		port = firstPort + rand.IntN(endPort-firstPort)
		if err = c.reservePort(port, true); !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return port, err
}
