//go:build amd64 || arm64

package initprocess

// cloneInit and cloneCommand make a clone or clone3 call whose new process runs runInit or runCommand. result is its ID, or a negated errno.
func cloneInit(number, first, second uintptr, shared *sharedState) (result int)
func cloneCommand(number, first, second uintptr, shared *sharedState) (result int)

// runReaper writes an exitReport for each child. Without children it waits for the socket to close, since
// the caller still measures what the job has left in its namespaces. Its code is position-independent.
func runReaper()

func getReaperCode() *[reaperCodeBytes]byte

// Only assembly refers to these.
var _ = []any{runInit, runCommand, waitNumber}
