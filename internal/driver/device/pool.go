// Package device gives jobs the accelerators of a cell, and measures what those draw.
package device

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// IndexesVariable lists the job's devices by their indexes on its cell, separated by commas.
const IndexesVariable = "UMBRA_DEVICES"

// A device executes queued work after its job's threads have stopped. It has drainTimeout for that,
// the meter has meterTimeout, and killTimeout remains for ending the job.
const (
	drainTimeout = ledger.MaxDeviceDrainTime*time.Millisecond - meterTimeout - killTimeout
	meterTimeout = time.Second
	killTimeout  = time.Second
)

// firstMeterTimeout lets the meter load its driver.
const firstMeterTimeout = 30 * time.Second

// Config is the operator's description of a cell's devices.
type Config struct {
	// SpecPath is a Container Device Interface file, and Names selects its devices.
	SpecPath string
	Names    []string
	// StandInCount, in place of those, is a number of simulated devices of the kind "gpu".
	StandInCount int
	// PowerWatts is the most that one device draws, and IdlePowerWatts the most without work.
	PowerWatts, IdlePowerWatts float64
	// MeterCommand is a shell command that prints the draw in watts of each device, in the order of Names.
	MeterCommand string
}

// Pool is the devices of one cell. It is safe for concurrent use.
type Pool struct {
	// Record is what the agent registers.
	Record   *ledgerpb.Devices
	config   Config
	accesses []Access

	mutex sync.Mutex
	// claims is in order of creation.
	claims []*Claim
}

// NewPool validates config. It returns nil if that describes no device.
func NewPool(config Config) (*Pool, error) {
	count := len(config.Names) + config.StandInCount
	switch isReal := config.SpecPath != "" || len(config.Names) > 0; {
	case !isReal && count == 0:
		return nil, nil
	case isReal && (config.SpecPath == "" || len(config.Names) == 0 || config.MeterCommand == "" || config.IdlePowerWatts == 0 || config.StandInCount != 0):
		return nil, errors.New("real devices need a spec, their names, a meter and an idle power, and exclude stand-ins")
	case count < 0 || count > ledger.MaxDevicesPerCell:
		return nil, fmt.Errorf("the cell has %d devices, expected at most %d", count, ledger.MaxDevicesPerCell)
	case config.PowerWatts <= config.IdlePowerWatts:
		return nil, fmt.Errorf("the power of a device is %g W, expected more than its idle power of %g W", config.PowerWatts, config.IdlePowerWatts)
	}
	p := &Pool{config: config, accesses: make([]Access, count), Record: &ledgerpb.Devices{Kind: "gpu", Count: int64(count), Power: int64(1000 * config.PowerWatts)}}
	if config.SpecPath != "" {
		var err error
		if p.Record.Kind, p.accesses, err = readSpec(config.SpecPath, config.Names); err != nil {
			return nil, fmt.Errorf("device spec %s: %w", config.SpecPath, err)
		}
		// A meter that never works would end every suspended job.
		if _, err := p.measureDraw(1<<count-1, firstMeterTimeout); err != nil {
			return nil, err
		}
	}
	return p, nil
}

// GetAccess returns what a job with the devices in mask needs.
func (p *Pool) GetAccess(mask uint64) Access {
	access := newAccess()
	var indexes []string
	for _, index := range ledger.ListDeviceIndexes(mask) {
		maps.Copy(access.Mounts, p.accesses[index].Mounts)
		maps.Copy(access.Variables, p.accesses[index].Variables)
		indexes = append(indexes, fmt.Sprint(index))
	}
	access.Variables[IndexesVariable] = strings.Join(indexes, ",")
	return access
}

// measureDraw returns the highest draw in watts of the devices in mask.
func (p *Pool) measureDraw(mask uint64, timeout time.Duration) (highestWatts float64, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "/bin/sh", "-c", p.config.MeterCommand)
	command.WaitDelay = meterTimeout / 10
	output, err := command.Output()
	readings := strings.Fields(string(output))
	if len(readings) != len(p.accesses) {
		return 0, errors.Join(fmt.Errorf("the device meter printed %d values, expected %d", len(readings), len(p.accesses)), err)
	}
	for _, index := range ledger.ListDeviceIndexes(mask) {
		watts, err := strconv.ParseFloat(readings[index], 64)
		if err != nil || math.IsNaN(watts) {
			return 0, fmt.Errorf("the device meter printed %.40q, expected a number of watts", readings[index])
		}
		highestWatts = max(highestWatts, watts)
	}
	return highestWatts, nil
}
