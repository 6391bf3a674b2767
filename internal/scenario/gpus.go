package scenario

import (
	"errors"
	"fmt"
)

// GPUKind is the name of the resource that a Submit with GPUCount requests.
const GPUKind = "gpu"

// maxGPUsPerCell is the most devices that an agent offers.
const maxGPUsPerCell = 64

// GPUs describes the stand-in devices of a fleet.
type GPUs struct {
	// Each cell whose index is a multiple of CellInterval has Count devices.
	CellInterval int `json:"cell_interval"`
	Count        int `json:"count"`
	// PowerWatts is the draw of one device, which is part of its job's power.
	PowerWatts float64 `json:"power_watts"`
}

func (g *GPUs) validate() error {
	if g == nil {
		return nil
	}
	return errors.Join(
		checkRange("gpus.cell_interval", float64(g.CellInterval), 1, MaxCellCount),
		checkRange("gpus.count", float64(g.Count), 1, maxGPUsPerCell),
		checkRange("gpus.power_watts", g.PowerWatts, 0.001, MaxCellWatts),
	)
}

// HasGPUs reports whether the cell with the given index has the devices of f.GPUs.
func (f *Fleet) HasGPUs(cellIndex int) bool {
	return f.GPUs != nil && cellIndex%f.GPUs.CellInterval == 0
}

func (s *Submit) validateGPUs(fleet *Fleet) error {
	switch {
	case s.GPUCount == 0:
		return nil
	case fleet.GPUs == nil:
		return fmt.Errorf("gpu_count is %d, but the fleet has no gpus", s.GPUCount)
	case min(s.GetMinPowerWatts(), s.GetActualPowerWatts()) <= float64(s.GPUCount)*fleet.GPUs.PowerWatts:
		return fmt.Errorf("gpu_count=%d draws %g W, which power_watts, min_power_watts and actual_power_watts must exceed", s.GPUCount, float64(s.GPUCount)*fleet.GPUs.PowerWatts)
	}
	return checkRange("gpu_count", float64(s.GPUCount), 0, float64(fleet.GPUs.Count))
}
