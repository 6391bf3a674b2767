//go:build amd64 || arm64

package gctune

// touchPage atomically adds 0 to a word that may be free or in use. In Go that would be a data race, and an
// invalid pointer. A system call such as MADV_POPULATE_WRITE would hold a lock that the runtime's mmap waits for.
func touchPage(address uintptr)
