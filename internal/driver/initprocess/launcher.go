package initprocess

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// These are for the assembly of runLauncher.
const (
	execNumber       = unix.SYS_EXECVE
	notStartedStatus = 127
)

// BuildLauncher returns a static executable that runs command, followed by its own arguments.
// It omits the variables that begin with "LD_", which configure a dynamic loader.
func BuildLauncher(command [4]string) []byte {
	const pointerBytes = 8
	var pointers, texts []byte
	for _, argument := range command {
		pointers = binary.LittleEndian.AppendUint64(pointers, dataAddress+uint64(len(command)*pointerBytes+len(texts)))
		texts = append(append(texts, argument...), 0)
	}
	return buildExecutable(getLauncherCode(), append(pointers, texts...))
}
