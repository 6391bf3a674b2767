package initprocess

import (
	"debug/elf"
	"encoding/binary"
	"runtime"
	"unsafe"
)

const (
	// maxCodeBytes bounds the size of runReaper and of runLauncher.
	maxCodeBytes = 192
	loadAddress  = 1 << 22
	// dataAddress is where the code of an executable finds its data.
	dataAddress = loadAddress + uint64(unsafe.Sizeof(executableImage{}))
)

// executableImage is a static ELF file up to its data.
type executableImage struct {
	Header  elf.Header64
	Segment elf.Prog64
	Code    [maxCodeBytes]byte
}

// buildExecutable returns a static executable that runs code, which must be position-independent. data is read-only.
func buildExecutable(code *[maxCodeBytes]byte, data []byte) []byte {
	const maxPageBytes = 1 << 16
	image := executableImage{Code: *code}
	headerBytes, imageBytes := uint16(unsafe.Sizeof(image.Header)), uint64(unsafe.Sizeof(image))+uint64(len(data))
	image.Header = elf.Header64{
		Ident: [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_EXEC), Machine: uint16(map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64}[runtime.GOARCH]),
		Version: uint32(elf.EV_CURRENT), Entry: loadAddress + uint64(unsafe.Offsetof(image.Code)),
		Ehsize: headerBytes, Phoff: uint64(headerBytes), Phentsize: uint16(unsafe.Sizeof(image.Segment)), Phnum: 1,
	}
	image.Segment = elf.Prog64{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_X), Vaddr: loadAddress, Filesz: imageBytes, Memsz: imageBytes, Align: maxPageBytes}
	encoded, _ := binary.Append(nil, binary.LittleEndian, &image) // fails only for a type without a fixed size
	return append(encoded, data...)
}
