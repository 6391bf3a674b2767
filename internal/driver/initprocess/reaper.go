package initprocess

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const reaperName = "umbra-init"

// These are for the assembly of runReaper.
const (
	waitNumber, waitOptions             = unix.SYS_WAIT4, unix.WALL
	usageNumber, usageScope             = unix.SYS_GETRUSAGE, unix.RUSAGE_CHILDREN
	readNumber, writeNumber, exitNumber = unix.SYS_READ, unix.SYS_WRITE, unix.SYS_EXIT
)

// exitReport is the message of runReaper.
type exitReport struct {
	processID int
	status    unix.WaitStatus
	// usage is that of all reaped processes.
	usage unix.Rusage
}

// openReaper returns a static executable in memory whose only code is runReaper.
var openReaper = sync.OnceValues(func() (*os.File, error) {
	descriptor, err := unix.MemfdCreate(reaperName, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), reaperName)
	_, err = file.Write(buildExecutable(getReaperCode(), nil))
	return file, err
})
