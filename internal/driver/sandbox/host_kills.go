package sandbox

import (
	"cmp"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver/cgroup"
)

// findKillCounter returns the file that counts the kernel's kills of jobs without a cgroup, which are in that of the supervisor.
var findKillCounter = sync.OnceValue(func() string { return cmp.Or(cgroup.FindOwnKillCounter(), "/proc/vmstat") })

func countHostMemoryKills() int64 { return sumFields(findKillCounter(), "oom_kill") }

// hostKillDetector tells whether the kernel may have killed a process of a job without a cgroup. The kernel's count names
// no victim, so a kill is taken for the job's if one of its processes has ended between the same two checks. It is safe for concurrent use.
type hostKillDetector struct {
	mutex     sync.Mutex
	killCount int64
	// childFaults has each process by its inner ID, as of a time before killCount was read. The value grows whenever the process reaps a child.
	childFaults map[processKey]int64
	isKilled    bool
}

// checkKills returns hostMemoryExit or nil. Its first call must precede the job's command.
func (d *hostKillDetector) checkKills(tree *processTree) *Exit {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	childFaults, killCount := readChildFaults(tree), countHostMemoryKills()
	if d.childFaults != nil && killCount > d.killCount && hasLostProcess(tree, d.childFaults) {
		d.isKilled = true
	}
	d.childFaults, d.killCount = childFaults, killCount
	if d.isKilled {
		return new(hostMemoryExit)
	}
	return nil
}

func readChildFaults(tree *processTree) map[processKey]int64 {
	childFaults := map[processKey]int64{}
	for innerID, directory := range tree.iterateInnerDirectories() {
		if p, exists := parseProcess(innerID, readText(directory+"/stat")); exists {
			childFaults[processKey{p.id, p.startTime}] = p.childFaultCount
		}
	}
	return childFaults
}

// hasLostProcess reports whether a process has ended since previous was read, or is being killed.
//
// The order of the reads leaves no gap. A victim that the listing lacks was reaped before its end, and so is in the count of
// an ancestor, which is read later. A victim or an ancestor that is reaped after the listing has no entry left to read.
func hasLostProcess(tree *processTree, previous map[processKey]int64) bool {
	survivorCount := 0
	for innerID, directory := range tree.iterateInnerDirectories() {
		// The kernel counts a kill and sends its signal under a lock that this read takes too. The signal stays pending until the process is reaped.
		pendingSignals, _ := strconv.ParseUint(findStatusField(readText(directory+"/status"), "ShdPnd"), 16, 64)
		p, exists := parseProcess(innerID, readText(directory+"/stat"))
		faultCount, isKnown := previous[processKey{p.id, p.startTime}]
		if !exists || p.state == "X" || p.childFaultCount != faultCount || pendingSignals&(1<<(unix.SIGKILL-1)) != 0 {
			return true
		}
		if isKnown {
			survivorCount++
		}
	}
	return survivorCount < len(previous)
}
