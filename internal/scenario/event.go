// Package scenario reads, writes, generates and imports scenario files, and
// computes what follows from a scenario alone: each cell's true and forecast
// limits, and an upper bound on goodput. docs/scenarios.md describes the format.
package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Event is one line after the fleet line: *Submit, *Ingest, *Cancel, *Approve, *Limit,
// *Link, *Degrade, *Recover, *Quota, *Fault or *End.
type Event interface {
	// GetTime returns the event's offset from the start of the run.
	GetTime() time.Duration
	getHeader() *Header
	getType() string
	validate(fleet *Fleet) error
}

// Header holds the fields of every event. Scenario.Write fills in Type.
type Header struct {
	At   float64 `json:"at"`
	Type string  `json:"type"`
}

// GetTime returns At as a duration.
func (h *Header) GetTime() time.Duration { return ToDuration(h.At) }

func (h *Header) getHeader() *Header { return h }

// TaskKey identifies a task.
type TaskKey struct {
	Tenant    string `json:"tenant"`
	RequestID string `json:"request_id"`
}

func (k TaskKey) validate(*Fleet) error {
	return errors.Join(checkPresent("tenant", k.Tenant), checkPresent("request_id", k.RequestID))
}

// Priorities of a Submit.
const (
	PriorityCritical = "critical"
	PriorityStandard = "standard"
	PriorityBatch    = "batch"
)

// Submit sends one task request. A repeated TaskKey is a client retry. Read the
// optional fields through their Get methods, which apply the defaults.
type Submit struct {
	Header
	TaskKey
	PowerWatts      float64  `json:"power_watts"`
	MinPowerWatts   float64  `json:"min_power_watts,omitempty"`
	HeatWatts       *float64 `json:"heat_watts,omitempty"`
	DurationSeconds float64  `json:"duration_seconds"`
	// DeadlineSeconds counts from At.
	DeadlineSeconds float64  `json:"deadline_seconds"`
	Priority        string   `json:"priority,omitempty"`
	StateBytes      int64    `json:"state_bytes,omitempty"`
	DirtyFraction   *float64 `json:"dirty_fraction,omitempty"`
	// CheckpointIntervalSeconds is zero when the scheduler chooses the interval.
	CheckpointIntervalSeconds float64 `json:"checkpoint_interval_seconds,omitempty"`
	// Platforms restricts where the job may run.
	Platforms []string `json:"platforms,omitempty"`
	// Cells is where the job prefers to start.
	Cells []string `json:"cells,omitempty"`
	// ActualDurationSeconds and ActualPowerWatts are what the job really needs. The scheduler is told neither.
	ActualDurationSeconds float64 `json:"actual_duration_seconds,omitempty"`
	ActualPowerWatts      float64 `json:"actual_power_watts,omitempty"`
	DisablePrediction     bool    `json:"disable_prediction,omitempty"`
	Group                 string  `json:"group,omitempty"`
	// DependsOn lists earlier request IDs of Group.
	DependsOn []string `json:"depends_on,omitempty"`
	Inputs    []Input  `json:"inputs,omitempty"`
	// OutputBytes is the size of the job's result, and at most StateBytes. The scheduler is not told it.
	OutputBytes int64 `json:"output_bytes,omitempty"`
	// GPUCount is the number of whole devices that the job needs.
	GPUCount int `json:"gpu_count,omitempty"`
}

// GetActualDurationSeconds returns ActualDurationSeconds, or DurationSeconds if it is omitted.
func (s *Submit) GetActualDurationSeconds() float64 {
	return cmp.Or(s.ActualDurationSeconds, s.DurationSeconds)
}

// GetActualPowerWatts returns ActualPowerWatts, or PowerWatts if it is omitted.
func (s *Submit) GetActualPowerWatts() float64 { return cmp.Or(s.ActualPowerWatts, s.PowerWatts) }

// GetMinPowerWatts returns MinPowerWatts, or PowerWatts for a rigid job.
func (s *Submit) GetMinPowerWatts() float64 { return cmp.Or(s.MinPowerWatts, s.PowerWatts) }

// GetHeatWatts returns HeatWatts, or PowerWatts if it is omitted.
func (s *Submit) GetHeatWatts() float64 { return getOrDefault(s.HeatWatts, s.PowerWatts) }

// GetPriority returns Priority, or PriorityStandard if it is omitted.
func (s *Submit) GetPriority() string { return cmp.Or(s.Priority, PriorityStandard) }

// GetDirtyFraction returns DirtyFraction, or 0.1 if it is omitted.
func (s *Submit) GetDirtyFraction() float64 { return getOrDefault(s.DirtyFraction, 0.1) }

// GetWattSeconds returns the task's true work, which it adds to goodput if its whole pipeline finishes in time.
func (s *Submit) GetWattSeconds() float64 {
	return s.GetActualPowerWatts() * s.GetActualDurationSeconds()
}

func (s *Submit) validate(fleet *Fleet) error {
	errs := []error{
		s.TaskKey.validate(fleet),
		checkPositive("power_watts", s.PowerWatts, maxWatts),
		checkRange("min_power_watts", s.MinPowerWatts, 0, s.PowerWatts),
		checkRange("heat_watts", getOrDefault(s.HeatWatts, 0), 0, maxWatts),
		checkPositive("duration_seconds", s.DurationSeconds, maxSeconds),
		checkRange("deadline_seconds", s.DeadlineSeconds, -maxSeconds, maxSeconds),
		checkChoice("priority", s.GetPriority(), PriorityCritical, PriorityStandard, PriorityBatch),
		checkRange("state_bytes", float64(s.StateBytes), 0, 1e15),
		checkRange("dirty_fraction", s.GetDirtyFraction(), 0, 1),
		checkRange("checkpoint_interval_seconds", s.CheckpointIntervalSeconds, 0, maxSeconds),
		checkRange("actual_duration_seconds", s.ActualDurationSeconds, 0, maxSeconds),
		checkRange("actual_power_watts", s.ActualPowerWatts, 0, max(0, s.PowerWatts)),
		s.validateData(),
		s.validateGPUs(fleet),
	}
	for _, name := range s.Platforms {
		if _, err := fleet.ParsePlatformName(name); err != nil {
			errs = append(errs, fmt.Errorf("platforms: %w", err))
		}
	}
	for _, name := range s.Cells {
		errs = append(errs, checkCell("cells", name, fleet))
	}
	return errors.Join(errs...)
}

// Cancel is a tenant cancelling its task.
type Cancel struct {
	Header
	TaskKey
}

// Approve is an operator approving or denying a task.
type Approve struct {
	Header
	TaskKey
	Approved bool `json:"approved"`
}

// Limit moves the limits of Targets linearly to a factor of their nominal
// values, starting at At. A nil factor leaves that limit unchanged.
type Limit struct {
	Header
	Targets     []string `json:"targets"`
	PowerFactor *float64 `json:"power_factor,omitempty"`
	HeatFactor  *float64 `json:"heat_factor,omitempty"`
	RampSeconds float64  `json:"ramp_seconds"`
	// NoticeSeconds is how long before At the scheduler learns of the change.
	NoticeSeconds float64 `json:"notice_seconds"`
	// ForecastPowerFactor and ForecastHeatFactor make the forecast wrong: they
	// are announced in place of the true factors until the change starts.
	ForecastPowerFactor *float64 `json:"forecast_power_factor,omitempty"`
	ForecastHeatFactor  *float64 `json:"forecast_heat_factor,omitempty"`
}

// GetNoticeTime returns when the scheduler learns of the change. It is negative
// for a change that is known before the run starts.
func (l *Limit) GetNoticeTime() time.Duration { return ToDuration(l.At - l.NoticeSeconds) }

func (l *Limit) validate(fleet *Fleet) error {
	errs := []error{
		checkRange("power_factor", getOrDefault(l.PowerFactor, 1), 0, maxFactor),
		checkRange("heat_factor", getOrDefault(l.HeatFactor, 1), 0, maxFactor),
		checkRange("forecast_power_factor", getOrDefault(l.ForecastPowerFactor, 1), 0, maxFactor),
		checkRange("forecast_heat_factor", getOrDefault(l.ForecastHeatFactor, 1), 0, maxFactor),
		checkRange("ramp_seconds", l.RampSeconds, 0, maxSeconds),
		checkRange("notice_seconds", l.NoticeSeconds, 0, maxSeconds),
	}
	if len(l.Targets) == 0 {
		errs = append(errs, errors.New("targets is empty, expected platform or cell names"))
	}
	if l.PowerFactor == nil && l.ForecastPowerFactor != nil || l.HeatFactor == nil && l.ForecastHeatFactor != nil {
		errs = append(errs, errors.New("forecast_power_factor requires power_factor, and forecast_heat_factor requires heat_factor"))
	}
	for _, name := range l.Targets {
		if _, _, err := fleet.ParseTarget(name); err != nil {
			errs = append(errs, fmt.Errorf("targets: %w", err))
		}
	}
	return errors.Join(errs...)
}

// Degrade makes a cell report that it is failing.
type Degrade struct {
	Header
	Cell string `json:"cell"`
	// FailAfterSeconds is when the cell's process is killed and its disk erased. Nil means never.
	FailAfterSeconds *float64 `json:"fail_after_seconds,omitempty"`
}

func (d *Degrade) validate(fleet *Fleet) error {
	return errors.Join(checkCell("cell", d.Cell, fleet),
		checkRange("fail_after_seconds", getOrDefault(d.FailAfterSeconds, 0), 0, maxSeconds))
}

// Recover makes a degraded cell healthy again, and restarts it if it has failed.
type Recover struct {
	Header
	Cell string `json:"cell"`
}

func (r *Recover) validate(fleet *Fleet) error { return checkCell("cell", r.Cell, fleet) }

// Quota sets a tenant's quota. A zero field selects the cluster's default.
type Quota struct {
	Header
	Tenant                 string  `json:"tenant"`
	MaxRunningWatts        float64 `json:"max_running_watts,omitempty"`
	MaxReservedWattSeconds float64 `json:"max_reserved_watt_seconds,omitempty"`
	MaxCriticalWatts       float64 `json:"max_critical_watts,omitempty"`
	Weight                 int     `json:"weight,omitempty"`
}

func (q *Quota) validate(*Fleet) error {
	return errors.Join(
		checkPresent("tenant", q.Tenant),
		checkRange("max_running_watts", q.MaxRunningWatts, 0, 1e12),
		checkRange("max_reserved_watt_seconds", q.MaxReservedWattSeconds, 0, 1e15),
		checkRange("max_critical_watts", q.MaxCriticalWatts, 0, 1e12),
		checkRange("weight", float64(q.Weight), 0, 1e6),
	)
}

// End stops the run. It is the last line.
type End struct{ Header }

func (*End) validate(*Fleet) error { return nil }

func (*Submit) getType() string  { return "submit" }
func (*Cancel) getType() string  { return "cancel" }
func (*Approve) getType() string { return "approve" }
func (*Limit) getType() string   { return "limit" }
func (*Link) getType() string    { return "link" }
func (*Degrade) getType() string { return "degrade" }
func (*Recover) getType() string { return "recover" }
func (*Quota) getType() string   { return "quota" }
func (*Fault) getType() string   { return "fault" }
func (*End) getType() string     { return "end" }

// Upper limits of numeric fields. They keep milliwatts and nanoseconds far from overflow.
const (
	maxWatts   = 1e9
	maxSeconds = 1e9
	maxFactor  = 100
)

func getOrDefault(value *float64, defaultValue float64) float64 {
	if value == nil {
		return defaultValue
	}
	return *value
}

func checkRange(field string, value, minimum, maximum float64) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %g, expected %g to %g", field, value, minimum, maximum)
}

func checkPositive(field string, value, maximum float64) error {
	if value > 0 && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %g, expected more than 0 and at most %g", field, value, maximum)
}

func checkPresent(field, value string) error {
	if value == "" {
		return fmt.Errorf("%s is missing", field)
	}
	return nil
}

func checkChoice(field, value string, choices ...string) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is %q, expected one of %q", field, value, slices.Clone(choices))
}

func checkCell(field, name string, fleet *Fleet) error {
	if _, err := fleet.ParseCellName(name); err != nil {
		return fmt.Errorf("%s: %w", field, err)
	}
	return nil
}
