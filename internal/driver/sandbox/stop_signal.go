package sandbox

import (
	"strings"

	"golang.org/x/sys/unix"
)

// sendStopSignal sends signal to the main thread of a process if the kernel would choose that to run
// the handler, and otherwise to the process. A thread that leaves a pause takes any pending signal of its process.
func sendStopSignal(processID int, signal unix.Signal) error {
	status := readText(getProcDirectory(processID) + "/status")
	isHandled := (parseSignalMask(status, "SigCgt")&^parseSignalMask(status, "SigBlk"))>>uint(signal-1)&1 != 0
	if isHandled && findStatusField(status, "Threads") != "1" && !strings.HasPrefix(findStatusField(status, "State"), "Z") {
		return unix.Tgkill(processID, processID, signal)
	}
	return unix.Kill(processID, signal)
}
