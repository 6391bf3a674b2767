//go:build amd64 || arm64

package initprocess

// cloneProcess makes a clone or clone3 call whose new process runs entry, which must not be a closure. result is its ID, or a negated errno.
func cloneProcess(number, first, second uintptr, entry func(*sharedState), shared *sharedState) (result int)

// runReaper writes an exitReport for each child. Without children it waits for the socket to close, since
// the caller still measures what the job has left in its namespaces. Its code is position-independent.
func runReaper()

func getReaperCode() *[maxCodeBytes]byte

// runLauncher is the code of BuildLauncher. It is position-independent.
func runLauncher()

func getLauncherCode() *[maxCodeBytes]byte

// Only assembly refers to these.
const _, _ = waitNumber, execNumber

var _ = runLauncher
