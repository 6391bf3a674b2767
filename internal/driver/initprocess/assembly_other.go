//go:build !amd64 && !arm64

package initprocess

import "syscall"

func cloneProcess(_, _, _ uintptr, _ func(*sharedState), _ *sharedState) int {
	return -int(syscall.ENOSYS)
}

func runReaper() {}

func getReaperCode() *[maxCodeBytes]byte { return new([maxCodeBytes]byte) }

func getLauncherCode() *[maxCodeBytes]byte { return new([maxCodeBytes]byte) }
