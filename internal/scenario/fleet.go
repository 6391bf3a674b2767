package scenario

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// MaxCellCount is the largest fleet that a scenario may describe.
const MaxCellCount = 1_000_000

// MaxCellWatts is the highest limit that the telemetry API accepts.
const MaxCellWatts = 100_000

// maxMTBFSeconds is the longest mean time between failures that the policy API accepts.
const maxMTBFSeconds = 200 * 365 * 86400

// Fleet is the first line of a scenario. Cell limits include the safety share.
//
// Platforms are named p0, p1, ... and cells p0-c0, p0-c1, ... A cell's index is
// its platform's index times CellsPerPlatform plus its number on the platform.
type Fleet struct {
	Platforms              int     `json:"platforms"`
	CellsPerPlatform       int     `json:"cells_per_platform"`
	CellPowerWatts         float64 `json:"cell_power_watts"`
	CellHeatWatts          float64 `json:"cell_heat_watts"`
	SafetyPowerWatts       float64 `json:"safety_power_watts"`
	SafetyHeatWatts        float64 `json:"safety_heat_watts"`
	BackplaneBitsPerSecond float64 `json:"backplane_bits_per_second"`
	TransferHeatWatts      float64 `json:"transfer_heat_watts"`
	// ApprovalThresholdWatts is the power above which a task needs approval. Zero means never.
	ApprovalThresholdWatts float64 `json:"approval_threshold_watts,omitempty"`
	// These are the mean times between failures that the operator states. Zero leaves the cluster's policy as it is.
	CellResetMTBFSeconds    float64 `json:"cell_reset_mtbf_seconds,omitempty"`
	PlatformLossMTBFSeconds float64 `json:"platform_loss_mtbf_seconds,omitempty"`
	Orbits                  *Orbits `json:"orbits,omitempty"`
	// GroundLink and Crosslink are the conditions of each platform's links. A link that is nil is not emulated.
	GroundLink *LinkConditions `json:"ground_link,omitempty"`
	Crosslink  *LinkConditions `json:"crosslink,omitempty"`
	// GroundCells is the number of cells on the ground, which CountCells omits.
	GroundCells int   `json:"ground_cells,omitempty"`
	GPUs        *GPUs `json:"gpus,omitempty"`
}

// Orbits turns on the orbit and thermal models.
type Orbits struct {
	// TLEFile holds one satellite for each platform. Empty means a Walker constellation.
	TLEFile string `json:"tle_file,omitempty"`
	// StartTime is the model time at the start of the run. The default is the
	// newest epoch of the selected satellites.
	StartTime time.Time `json:"start_time,omitzero"`
	// TimeScale is the number of model seconds in a real second. The default is 1.
	TimeScale float64 `json:"time_scale,omitempty"`
}

// GetTimeScale returns TimeScale or its default.
func (o *Orbits) GetTimeScale() float64 {
	if o.TimeScale == 0 {
		return 1
	}
	return o.TimeScale
}

// NewFleet returns a fleet of the given size with the default cell hardware.
func NewFleet(platformCount, cellsPerPlatform int) Fleet {
	return Fleet{
		Platforms: platformCount, CellsPerPlatform: cellsPerPlatform,
		CellPowerWatts: 2000, CellHeatWatts: 1900, SafetyPowerWatts: 200, SafetyHeatWatts: 200,
		BackplaneBitsPerSecond: 10e9, TransferHeatWatts: 150, ApprovalThresholdWatts: 900,
	}
}

// CountCells returns the number of cells in the fleet.
func (f *Fleet) CountCells() int { return f.Platforms * f.CellsPerPlatform }

// FormatPlatformName returns the name of the platform with the given index.
func FormatPlatformName(platformIndex int) string { return "p" + strconv.Itoa(platformIndex) }

// FormatCellName returns the name of the cell with the given index.
func (f *Fleet) FormatCellName(cellIndex int) string {
	return FormatPlatformName(cellIndex/f.CellsPerPlatform) + "-c" + strconv.Itoa(cellIndex%f.CellsPerPlatform)
}

// ParsePlatformName returns the index of the named platform.
func (f *Fleet) ParsePlatformName(name string) (int, error) {
	index, ok := parseIndex(name, "p", f.Platforms)
	if !ok {
		return 0, fmt.Errorf("unknown platform %q: expected p0 to p%d", name, f.Platforms-1)
	}
	return index, nil
}

// ParseCellName returns the index of the named cell.
func (f *Fleet) ParseCellName(name string) (int, error) {
	platformName, cellSuffix, _ := strings.Cut(name, "-")
	platformIndex, platformOK := parseIndex(platformName, "p", f.Platforms)
	cellNumber, cellOK := parseIndex(cellSuffix, "c", f.CellsPerPlatform)
	if !platformOK || !cellOK {
		return 0, fmt.Errorf("unknown cell %q: expected p0-c0 to %s", name, f.FormatCellName(f.CountCells()-1))
	}
	return platformIndex*f.CellsPerPlatform + cellNumber, nil
}

// ParseTarget returns the half-open range of cell indexes that a platform name or a cell name covers.
func (f *Fleet) ParseTarget(name string) (firstCell, endCell int, err error) {
	if strings.Contains(name, "-") {
		cellIndex, err := f.ParseCellName(name)
		return cellIndex, cellIndex + 1, err
	}
	platformIndex, err := f.ParsePlatformName(name)
	return platformIndex * f.CellsPerPlatform, (platformIndex + 1) * f.CellsPerPlatform, err
}

// parseIndex accepts only the canonical spelling, because names are compared exactly.
func parseIndex(name, prefix string, count int) (int, bool) {
	digits, hasPrefix := strings.CutPrefix(name, prefix)
	index, err := strconv.Atoi(digits)
	return index, hasPrefix && err == nil && index >= 0 && index < count && strconv.Itoa(index) == digits
}

// NeedsApproval reports whether a task of powerWatts needs an operator's approval.
func (f *Fleet) NeedsApproval(powerWatts float64) bool {
	return f.ApprovalThresholdWatts > 0 && powerWatts > f.ApprovalThresholdWatts
}

// Validate returns an error that names each field that is out of range.
func (f *Fleet) Validate() error {
	err := errors.Join(
		checkRange("platforms", float64(f.Platforms), 1, MaxCellCount),
		checkRange("cells_per_platform", float64(f.CellsPerPlatform), 1, MaxCellCount),
		checkPositive("cell_power_watts", f.CellPowerWatts, MaxCellWatts),
		checkPositive("cell_heat_watts", f.CellHeatWatts, MaxCellWatts),
		checkRange("safety_power_watts", f.SafetyPowerWatts, 0, f.CellPowerWatts),
		checkRange("safety_heat_watts", f.SafetyHeatWatts, 0, f.CellHeatWatts),
		checkRange("backplane_bits_per_second", f.BackplaneBitsPerSecond, 1000, 1e13),
		checkRange("transfer_heat_watts", f.TransferHeatWatts, 0, MaxCellWatts),
		checkRange("approval_threshold_watts", f.ApprovalThresholdWatts, 0, maxWatts),
		checkRange("cell_reset_mtbf_seconds", f.CellResetMTBFSeconds, 0, maxMTBFSeconds),
		checkRange("platform_loss_mtbf_seconds", f.PlatformLossMTBFSeconds, 0, maxMTBFSeconds),
		checkRange("ground_cells", float64(f.GroundCells), 0, maxGroundCellCount),
		f.GPUs.validate(),
		f.GroundLink.validate("ground_link."),
		f.Crosslink.validate("crosslink."),
	)
	if err != nil {
		return err
	}
	if f.CountCells() > MaxCellCount {
		return fmt.Errorf("platforms x cells_per_platform is %d, expected at most %d", f.CountCells(), MaxCellCount)
	}
	if f.Orbits != nil {
		return checkRange("orbits.time_scale", f.Orbits.GetTimeScale(), 0.001, 10_000)
	}
	return nil
}

// ToMilliwatts converts watts to the nearest whole number of milliwatts.
func ToMilliwatts(watts float64) int64 { return int64(math.Round(watts * 1000)) }

// ToDuration converts seconds to the nearest whole number of nanoseconds.
func ToDuration(seconds float64) time.Duration { return time.Duration(math.Round(seconds * 1e9)) }
