package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// The links of a platform.
const (
	// LinkGround joins the platform to the servers.
	LinkGround = "ground"
	// LinkCrosslink joins it to the other platforms.
	LinkCrosslink = "crosslink"
)

const (
	maxRoundTripSeconds = 60
	maxLossFraction     = 0.5
	minGapPeriodSeconds = 1
)

// LinkConditions describes both directions of a link. The zero value is an ideal link.
type LinkConditions struct {
	RoundTripSeconds float64 `json:"round_trip_seconds,omitempty"`
	// BitsPerSecond caps each direction, packet headers included. Zero means no cap.
	BitsPerSecond float64 `json:"bits_per_second,omitempty"`
	LossFraction  float64 `json:"loss_fraction,omitempty"`
	// Each period of GapPeriodSeconds ends with GapSeconds without contact.
	GapSeconds       float64 `json:"gap_seconds,omitempty"`
	GapPeriodSeconds float64 `json:"gap_period_seconds,omitempty"`
	// IsPlanned makes a run publish the rate and the gaps as link plans.
	IsPlanned bool `json:"planned,omitempty"`
}

// validate accepts a nil receiver. Errors name each field with prefix.
func (c *LinkConditions) validate(prefix string) error {
	if c == nil {
		return nil
	}
	errs := []error{
		checkRange(prefix+"round_trip_seconds", c.RoundTripSeconds, 0, maxRoundTripSeconds),
		checkRange(prefix+"loss_fraction", c.LossFraction, 0, maxLossFraction),
	}
	if c.BitsPerSecond != 0 {
		errs = append(errs, checkRange(prefix+"bits_per_second", c.BitsPerSecond, 1000, 1e13))
	}
	if c.GapSeconds != 0 || c.GapPeriodSeconds != 0 {
		errs = append(errs, checkRange(prefix+"gap_period_seconds", c.GapPeriodSeconds, minGapPeriodSeconds, maxSeconds),
			checkPositive(prefix+"gap_seconds", c.GapSeconds, max(c.GapPeriodSeconds, minGapPeriodSeconds)))
	}
	return errors.Join(errs...)
}

// Link replaces the conditions of one link of Platforms, from At on.
type Link struct {
	Header
	// Kind is LinkGround or LinkCrosslink.
	Kind string `json:"link"`
	// Platforms is empty for every platform.
	Platforms []string `json:"platforms,omitempty"`
	LinkConditions
	IsDown bool `json:"down,omitempty"`
	// Contacts takes effect through ReadOutline, which expands it into events.
	Contacts *Contacts `json:"contacts,omitempty"`
	// After ForSeconds the earlier conditions apply again. Nil means never.
	ForSeconds *float64 `json:"for_seconds,omitempty"`
}

func (l *Link) validate(fleet *Fleet) error {
	errs := []error{
		checkChoice("link", l.Kind, LinkGround, LinkCrosslink),
		l.LinkConditions.validate(""),
		l.Contacts.validate(fleet),
		checkRange("for_seconds", getOrDefault(l.ForSeconds, 0), 0, maxSeconds),
	}
	for _, name := range l.Platforms {
		if _, err := fleet.ParsePlatformName(name); err != nil {
			errs = append(errs, fmt.Errorf("platforms: %w", err))
		}
	}
	return errors.Join(errs...)
}

func (l *Link) appliesTo(platform string) bool {
	return len(l.Platforms) == 0 || slices.Contains(l.Platforms, platform)
}

func (l *Link) getEndTime() time.Duration {
	if l.ForSeconds == nil {
		return Never
	}
	return l.GetTime() + ToDuration(*l.ForSeconds)
}

// LinkState is the condition of a link at one time.
type LinkState struct {
	LinkConditions
	IsDown bool
}

// LinkModel computes the state of every link of a fleet over time.
type LinkModel struct {
	fleet Fleet
	// events begins with the conditions of the fleet line. The last event in force applies.
	events []*Link
}

// NewLinkModel returns the model of the links that the fleet line describes.
func NewLinkModel(fleet Fleet) *LinkModel {
	model := &LinkModel{fleet: fleet}
	for _, kind := range []string{LinkGround, LinkCrosslink} {
		if conditions := *fleet.getLinkField(kind); conditions != nil {
			model.events = append(model.events, &Link{Kind: kind, LinkConditions: *conditions})
		}
	}
	return model
}

// Add overrides the earlier events while event is in force.
func (m *LinkModel) Add(event *Link) error {
	if err := event.validate(&m.fleet); err != nil {
		return err
	}
	if *m.fleet.getLinkField(event.Kind) == nil {
		return fmt.Errorf("link is %q, which the fleet line does not describe; add ground_link or crosslink to it", event.Kind)
	}
	m.events = append(m.events, event)
	return nil
}

// GetState returns the state of a platform's link at a time, and when it may next change.
// The platforms' periodic gaps are staggered evenly over one period.
func (m *LinkModel) GetState(kind string, platformIndex int, at time.Duration) (state LinkState, until time.Duration) {
	at, until = max(at, 0), Never
	platform := FormatPlatformName(platformIndex)
	for _, event := range slices.Backward(m.events) {
		if event.Kind != kind || !event.appliesTo(platform) || at >= event.getEndTime() {
			continue
		}
		if at < event.GetTime() {
			until = min(until, event.GetTime())
			continue
		}
		state, until = LinkState{event.LinkConditions, event.IsDown}, min(until, event.getEndTime())
		period := ToDuration(event.GapPeriodSeconds)
		if period == 0 || event.IsDown {
			return state, until
		}
		origin := event.GetTime() + period/time.Duration(m.fleet.Platforms)*time.Duration(platformIndex)
		periodEnd := origin + (max(at-origin, 0)/period+1)*period
		if gapStart := periodEnd - ToDuration(event.GapSeconds); at < gapStart {
			return state, min(until, gapStart)
		}
		state.IsDown = true
		return state, min(until, periodEnd)
	}
	return state, until
}

// Gap is a time in which a link is down.
type Gap struct{ Start, End time.Duration }

// ListGaps returns the gaps of a platform's link from the start of the run until end.
func (m *LinkModel) ListGaps(kind string, platformIndex int, end time.Duration) (gaps []Gap) {
	for at := time.Duration(0); at < end; {
		state, until := m.GetState(kind, platformIndex, at)
		until = min(until, end)
		if last := len(gaps) - 1; state.IsDown && last >= 0 && gaps[last].End == at {
			gaps[last].End = until
		} else if state.IsDown {
			gaps = append(gaps, Gap{at, until})
		}
		at = until
	}
	return gaps
}

func (f *Fleet) getLinkField(kind string) **LinkConditions {
	if kind == LinkGround {
		return &f.GroundLink
	}
	return &f.Crosslink
}
