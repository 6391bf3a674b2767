package evaluator

import (
	"fmt"
	"strconv"
	"strings"
)

// CopyRatio describes how well one kind of state is encoded for a transfer.
type CopyRatio struct {
	// Full is the bytes that a first copy sends for each byte of state, and Delta those that a later one sends for each rewritten byte.
	Full, Delta float64
}

// ParseCopyRatio parses FULL:DELTA, such as 0.4:0.6.
func ParseCopyRatio(text string) (CopyRatio, error) {
	fullText, deltaText, _ := strings.Cut(text, ":")
	full, fullErr := strconv.ParseFloat(fullText, 64)
	delta, deltaErr := strconv.ParseFloat(deltaText, 64)
	if isValid := full > 0 && full <= 1 && delta > 0; fullErr != nil || deltaErr != nil || !isValid {
		return CopyRatio{}, fmt.Errorf("ratio is %q, expected FULL:DELTA with positive numbers and FULL at most 1, such as 0.4:0.6", text)
	}
	return CopyRatio{full, delta}, nil
}

// computeSentShare returns the share of its size that the state of task id takes on a link, to a cell that lacks missingShare of it.
func (r *run) computeSentShare(id uint64, missingShare float64) float64 {
	if len(r.copyRatios) == 0 {
		return missingShare
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	ratio := r.copyRatios[(id*goldenRatio>>32)%uint64(len(r.copyRatios))]
	if missingShare == 1 {
		return ratio.Full
	}
	return min(ratio.Full, missingShare*ratio.Delta)
}
