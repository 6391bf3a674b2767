package scenario

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/kobalt-orbital/umbra/internal/scenario/orbit"
)

const (
	// maxContactGapCount bounds the events into which contacts expand, since the simulator searches them for each packet.
	maxContactGapCount = 10_000
	// maxContactModelTime bounds the search for the passes of one satellite.
	maxContactModelTime = 60 * 24 * time.Hour
	maxGroundStations   = 100
)

// Contacts are the times in which the link of a Link event is up: either the passes over
// GroundStations, or the first Share of each PeriodSeconds, staggered evenly among the platforms.
type Contacts struct {
	GroundStations []orbit.Station `json:"ground_stations,omitempty"`
	Share          float64         `json:"share,omitempty"`
	PeriodSeconds  float64         `json:"period_seconds,omitempty"`
	// These fractions of the contacts do not take place, and begin LateSeconds late. No plan shows either.
	MissedFraction float64 `json:"missed_fraction,omitempty"`
	LateFraction   float64 `json:"late_fraction,omitempty"`
	LateSeconds    float64 `json:"late_seconds,omitempty"`
}

// validate accepts a nil receiver.
func (c *Contacts) validate(fleet *Fleet) error {
	if c == nil {
		return nil
	}
	errs := []error{checkRange("contacts.missed_fraction", c.MissedFraction, 0, 1), checkRange("contacts.late_fraction", c.LateFraction, 0, 1-c.MissedFraction)}
	if c.LateFraction != 0 || c.LateSeconds != 0 {
		errs = append(errs, checkPositive("contacts.late_seconds", c.LateSeconds, maxSeconds))
	}
	switch {
	case len(c.GroundStations) == 0:
		errs = append(errs, checkPositive("contacts.share", c.Share, 1), checkRange("contacts.period_seconds", c.PeriodSeconds, minGapPeriodSeconds, maxSeconds))
	case c.Share != 0 || c.PeriodSeconds != 0:
		errs = append(errs, errors.New("contacts has ground_stations, which excludes share and period_seconds"))
	case fleet.Orbits == nil:
		errs = append(errs, errors.New("contacts has ground_stations, which needs orbits in the fleet line"))
	case len(c.GroundStations) > maxGroundStations:
		return fmt.Errorf("contacts.ground_stations has %d entries, expected at most %d", len(c.GroundStations), maxGroundStations)
	}
	for index, station := range c.GroundStations {
		prefix := fmt.Sprintf("contacts.ground_stations[%d].", index)
		errs = append(errs, checkRange(prefix+"latitude_degrees", station.LatitudeDegrees, -90, 90),
			checkRange(prefix+"longitude_degrees", station.LongitudeDegrees, -180, 360), checkRange(prefix+"min_elevation_degrees", station.MinElevationDegrees, 0, 90))
	}
	return errors.Join(errs...)
}

// contact is the time [start, end) in which a link should be up.
type contact struct{ start, end time.Duration }

// expandContacts returns events, with each one that has Contacts followed by an event for each of its gaps before endTime.
func expandContacts(fleet *Fleet, events []*Link, endTime time.Duration) (expanded []*Link, err error) {
	for _, event := range events {
		expanded = append(expanded, event)
		if event.Contacts == nil {
			continue
		}
		from, to := event.GetTime(), min(event.getEndTime(), endTime)
		listContacts, err := event.Contacts.newContactSource(fleet, from, to)
		if err != nil {
			return nil, err
		}
		for platformIndex := range fleet.Platforms {
			if !event.appliesTo(FormatPlatformName(platformIndex)) {
				continue
			}
			if expanded = append(expanded, event.listGapEvents(platformIndex, listContacts(platformIndex), to)...); len(expanded) > len(events)+maxContactGapCount {
				return nil, fmt.Errorf("the contacts of the link event at %g s have more than %d gaps", event.At, maxContactGapCount)
			}
		}
	}
	return expanded, nil
}

// newContactSource returns a function that lists a platform's contacts in order, cut to the time [from, to).
func (c *Contacts) newContactSource(fleet *Fleet, from, to time.Duration) (func(platformIndex int) []contact, error) {
	if len(c.GroundStations) == 0 {
		return func(platformIndex int) (contacts []contact) {
			period, length := ToDuration(c.PeriodSeconds), ToDuration(c.PeriodSeconds*c.Share)
			for start := from - period/time.Duration(fleet.Platforms)*time.Duration(platformIndex); start < to && len(contacts) <= maxContactGapCount; start += period {
				if start+length > from {
					contacts = append(contacts, contact{max(start, from), min(start+length, to)})
				}
			}
			return contacts
		}, nil
	}
	model, err := newEclipseModel(fleet.Orbits, fleet.Platforms)
	if err != nil {
		return nil, err
	}
	if modelSeconds := to.Seconds() * model.timeScale; modelSeconds > maxContactModelTime.Seconds() {
		return nil, fmt.Errorf("contacts with ground_stations end after %g s of model time, expected at most %g", math.Round(modelSeconds), maxContactModelTime.Seconds())
	}
	return func(platformIndex int) (contacts []contact) {
		elements := model.platforms[platformIndex].elements
		if elements.IsVisible(c.GroundStations, model.toModelTime(from)) {
			contacts = []contact{{from, to}}
		}
		for _, transition := range elements.FindContactTransitions(c.GroundStations, model.toModelTime(from), model.toModelTime(to)) {
			if at := model.toRealTime(transition.Time.Sub(model.startTime)); transition.IsEntry {
				contacts = append(contacts, contact{at, to})
			} else {
				contacts[len(contacts)-1].end = at
			}
		}
		return contacts
	}, nil
}

// listGapEvents returns the events that take a platform's link down outside contacts until endTime, and in those that are missed or late.
func (l *Link) listGapEvents(platformIndex int, contacts []contact, endTime time.Duration) (events []*Link) {
	addGap := func(start, end time.Duration, isPlanned bool) {
		if start, end = start.Round(time.Millisecond), end.Round(time.Millisecond); start < end {
			gap := &Link{Header: Header{At: start.Seconds()}, Kind: l.Kind, Platforms: []string{FormatPlatformName(platformIndex)}, LinkConditions: l.LinkConditions, IsDown: true}
			gap.IsPlanned, gap.ForSeconds = isPlanned, new((end - start).Seconds())
			events = append(events, gap)
		}
	}
	random, gapStart := newRandom(uint64(platformIndex), streamContacts), l.GetTime()
	for _, c := range contacts {
		addGap(gapStart, c.start, l.IsPlanned)
		if draw := random.Float64(); draw < l.Contacts.MissedFraction {
			addGap(c.start, c.end, false)
		} else if draw < l.Contacts.MissedFraction+l.Contacts.LateFraction {
			addGap(c.start, min(c.start+ToDuration(l.Contacts.LateSeconds), c.end), false)
		}
		gapStart = c.end
	}
	addGap(gapStart, endTime, l.IsPlanned)
	return events
}
