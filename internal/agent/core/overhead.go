package core

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// RecordOverhead takes the power and heat that the agent needs besides the safety share, and
// reports them unless the cell's record has them. The next call repeats a lost report.
func (c *Cell) RecordOverhead(power, heat int64) {
	if power != c.recordedAgent.GetOverheadPower() || heat != c.recordedAgent.GetOverheadHeat() {
		c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Overhead{Overhead: &ledgerpb.OverheadReport{Power: power, Heat: heat}}})
	}
}
