package preemption

import "github.com/kobalt-orbital/umbra/internal/timeline"

// TruncateProfile returns a copy of the part of profile before end.
func TruncateProfile(profile []timeline.Grant, end int64) []timeline.Grant {
	var truncated []timeline.Grant
	for _, grant := range profile {
		if grant.Start < end {
			grant.End = min(grant.End, end)
			truncated = append(truncated, grant)
		}
	}
	return truncated
}

// getEnd returns the end of profile, or 0 if it is empty.
func getEnd(profile []timeline.Grant) int64 {
	if len(profile) == 0 {
		return 0
	}
	return profile[len(profile)-1].End
}
