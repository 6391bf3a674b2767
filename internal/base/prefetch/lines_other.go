//go:build !amd64

package prefetch

import "unsafe"

func loadLines(start unsafe.Pointer, size uintptr) { readLines(start, size) }
