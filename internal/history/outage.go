package history

import (
	"slices"
	"time"
)

// confirmationTime is how long a restarted server may need before it counts toward a quorum.
const confirmationTime = 2 * time.Second

// computeOutages returns when the injected faults left a shard without a quorum.
// It follows the restart rule: a restarted server counts only once a majority
// that excludes it has confirmed it, or once every server is running (all but one of an even number).
func computeOutages(servers []string, faultsByNode map[string][]Fault) []Interval {
	var times []time.Duration
	for _, server := range servers {
		for _, fault := range faultsByNode[server] {
			times = append(times, fault.Start, fault.End, fault.End+confirmationTime)
		}
	}
	slices.Sort(times)
	majority := len(servers)/2 + 1
	isUnconfirmed := map[string]bool{}
	var outages []Interval
	wasAvailable := true
	for _, now := range times {
		var running, settled []string
		confirmedCount := 0
		for _, server := range servers {
			isDown, isRestarting, isStarting := getServerCondition(faultsByNode[server], now)
			isUnconfirmed[server] = isUnconfirmed[server] || isRestarting
			if isDown {
				continue
			}
			running = append(running, server)
			if !isUnconfirmed[server] {
				confirmedCount++
			} else if !isStarting {
				settled = append(settled, server)
			}
		}
		isAvailable := confirmedCount >= majority || len(running) >= max(2*(len(servers)-majority)+1, majority)
		if isAvailable {
			for _, server := range settled {
				isUnconfirmed[server] = false
			}
		}
		if wasAvailable && !isAvailable {
			outages = append(outages, Interval{now, Never})
		} else if !wasAvailable && isAvailable {
			outages[len(outages)-1].End = now
		}
		wasAvailable = isAvailable
	}
	return outages
}

func getServerCondition(faults []Fault, now time.Duration) (isDown, isRestarting, isStarting bool) {
	for _, fault := range faults {
		isActive := fault.Start <= now && now < fault.End
		isDown = isDown || isActive && fault.IsDown
		isRestarting = isRestarting || isActive && fault.IsRestart
		isStarting = isStarting || fault.IsRestart && fault.End <= now && now < fault.End+confirmationTime
	}
	return isDown, isRestarting, isStarting
}

// extendPastOutages returns due, or, if the ledger had no quorum at due or
// within GracePeriod before it, the time by which it must have caught up.
func extendPastOutages(outages []Interval, due time.Duration) time.Duration {
	for {
		index := slices.IndexFunc(outages, func(outage Interval) bool { return outage.Start <= due && due < outage.End+GracePeriod })
		if index < 0 {
			return due
		}
		due = outages[index].End + GracePeriod
	}
}

func (r *Run) getOutages(shard uint32) []Interval {
	if int(shard) >= len(r.Outages) {
		return nil
	}
	return r.Outages[shard]
}

// addGroundGaps returns outages with the gaps of the cell's ground link, in which its limits cannot commit either.
func (r *Run) addGroundGaps(outages []Interval, cell string) []Interval {
	outages = slices.Clip(outages)
	for _, fault := range r.faultsByNode[cell] {
		if fault.Action == ActionGroundGap {
			outages = append(outages, fault.Interval)
		}
	}
	return outages
}

// hasFault reports whether a fault affected node at some time during the interval.
func (r *Run) hasFault(node string, during Interval) bool {
	return slices.ContainsFunc(r.faultsByNode[node], func(fault Fault) bool { return fault.Overlaps(during) })
}

// mayHaveLostEvents reports whether the cell's process was killed or paused during
// the interval. It then may have done things that it never reported to the simulator.
func (r *Run) mayHaveLostEvents(cell string, during Interval) bool {
	return slices.ContainsFunc(r.faultsByNode[cell], func(fault Fault) bool {
		return (fault.IsRestart || fault.Action == "pause") && fault.Overlaps(during)
	})
}

// mayHaveLostData reports whether the cell's disk was erased, damaged or rolled back during the interval.
func (r *Run) mayHaveLostData(cell string, during Interval) bool {
	return slices.ContainsFunc(r.faultsByNode[cell], func(fault Fault) bool {
		return slices.Contains([]string{"wipe", "corrupt", "rollback"}, fault.Action) && fault.Overlaps(during)
	})
}
