package core

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

const sensorReportInterval = 1_000

// sensorStatus makes the cell's record show whether the cell has lost its sensor.
type sensorStatus struct {
	// isKnown is unset at the start of a process, when only the record has the status.
	isKnown, isLost  bool
	isRecordedAsLost bool
	reportAt         int64
}

// SetSensorLost states whether the cell has been without readings for so long that its jobs should move.
func (c *Cell) SetSensorLost(isLost bool) { c.sensor.isKnown, c.sensor.isLost = true, isLost }

// reportSensorStatus reports a status that the record lacks, and returns when to do so again.
func (c *Cell) reportSensorStatus() int64 {
	s := &c.sensor
	if !s.isKnown || s.isLost == s.isRecordedAsLost || !c.isSynchronized {
		return Never
	}
	if c.now >= s.reportAt {
		c.sendReport(&ledgerpb.Report{Kind: &ledgerpb.Report_Sensor{Sensor: &ledgerpb.SensorReport{Lost: s.isLost}}})
		s.reportAt = c.now + sensorReportInterval
	}
	return s.reportAt
}
