//go:build !amd64 && !arm64

package initprocess

import "syscall"

func cloneInit(_, _, _ uintptr, _ *sharedState) int { return -int(syscall.ENOSYS) }

func cloneCommand(_, _, _ uintptr, _ *sharedState) int { return -int(syscall.ENOSYS) }

func runReaper() {}

func getReaperCode() *[reaperCodeBytes]byte { return new([reaperCodeBytes]byte) }
