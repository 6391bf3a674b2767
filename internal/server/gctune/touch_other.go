//go:build !amd64 && !arm64

package gctune

func touchPage(uintptr) {}
