package prefetch

import "unsafe"

// loadLines executes a prefetch instruction for each cache line. Unlike a load, that retires before its line has arrived.
//
//go:noescape
func loadLines(start unsafe.Pointer, size uintptr)
