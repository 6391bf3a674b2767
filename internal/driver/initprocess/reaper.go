package initprocess

import (
	"debug/elf"
	"encoding/binary"
	"os"
	"runtime"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	reaperName = "umbra-init"
	// reaperCodeBytes bounds the size of runReaper.
	reaperCodeBytes = 192
)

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
	const loadAddress, maxPageBytes = 1 << 22, 1 << 16
	var image struct {
		Header  elf.Header64
		Segment elf.Prog64
		Code    [reaperCodeBytes]byte
	}
	headerBytes, imageBytes := uint16(unsafe.Sizeof(image.Header)), uint64(unsafe.Sizeof(image))
	image.Header = elf.Header64{
		Ident: [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_EXEC), Machine: uint16(map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64}[runtime.GOARCH]),
		Version: uint32(elf.EV_CURRENT), Entry: loadAddress + uint64(unsafe.Offsetof(image.Code)),
		Ehsize: headerBytes, Phoff: uint64(headerBytes), Phentsize: uint16(unsafe.Sizeof(image.Segment)), Phnum: 1,
	}
	image.Segment = elf.Prog64{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_X), Vaddr: loadAddress, Filesz: imageBytes, Memsz: imageBytes, Align: maxPageBytes}
	image.Code = *getReaperCode()
	descriptor, err := unix.MemfdCreate(reaperName, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), reaperName)
	return file, binary.Write(file, binary.LittleEndian, &image)
})
