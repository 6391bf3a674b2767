//go:build amd64 || arm64

package initprocess

// cloneInit and cloneCommand make a clone or clone3 call whose new process runs runInit or runCommand. result is its ID, or a negated errno.
func cloneInit(number, first, second uintptr, shared *sharedState) (result int)
func cloneCommand(number, first, second uintptr, shared *sharedState) (result int)

// Only assembly refers to these.
var _, _ = runInit, runCommand
