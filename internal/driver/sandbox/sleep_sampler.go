package sandbox

import (
	"strings"
	"time"
)

// sampleIntervalPerThread bounds the share of a core that sampling the threads of all jobs takes.
const sampleIntervalPerThread = 10 * time.Millisecond

// threadSleep is one sleep of a thread, which the thread's count of voluntary context switches identifies.
type threadSleep struct {
	switchCount int64
	firstSeenAt time.Duration
}

// sleepSampler bounds the start of each blocked call, which the kernel does not tell.
type sleepSampler struct {
	sleeps       map[int]threadSleep
	nextSampleAt time.Duration
}

// sampleThreads may skip a sample unless isLast is set, which it is when the job has become idle.
func (s *sleepSampler) sampleThreads(tree *processTree, jobCount int, isLast bool) {
	if isLast || readMonotonicClock() >= s.nextSampleAt {
		threadIDs, _ := tree.listThreads()
		s.addSample(threadIDs)
		s.nextSampleAt = readMonotonicClock() + time.Duration(jobCount*len(threadIDs))*sampleIntervalPerThread
	}
}

func (s *sleepSampler) addSample(threadIDs []int) {
	sleeps := map[int]threadSleep{}
	for _, threadID := range threadIDs {
		switchCount, isSleeping := readSwitchCount(threadID)
		if previous, exists := s.sleeps[threadID]; isSleeping && exists && previous.switchCount == switchCount {
			sleeps[threadID] = previous
		} else if isSleeping {
			sleeps[threadID] = threadSleep{switchCount, readMonotonicClock()}
		}
	}
	s.sleeps = sleeps
}

// findCallStart returns a time at which the call of a thread that stopped at stoppedAt had begun.
func (s *sleepSampler) findCallStart(threadID int, stoppedAt time.Duration) time.Duration {
	if sleep, exists := s.sleeps[threadID]; exists {
		if switchCount, _ := readSwitchCount(threadID); switchCount == sleep.switchCount+1 { // The stop is one switch.
			return sleep.firstSeenAt
		}
	}
	return stoppedAt
}

func readSwitchCount(threadID int) (switchCount int64, isSleeping bool) {
	status := readText(getThreadDirectory(threadID) + "/status")
	return parseInteger(findStatusField(status, "voluntary_ctxt_switches")), strings.HasPrefix(findStatusField(status, "State"), "S")
}
