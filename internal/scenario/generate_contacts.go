package scenario

import "errors"

// Every link is up for the first and last seconds of the run, so that the exits of the last gap are credited.
const (
	firstContactSeconds = 5
	lastContactSeconds  = 15
)

// ContactOptions configures GenerateContacts.
type ContactOptions struct {
	WaveOptions
	Contacts
	IsUnplanned, LacksCrosslinks bool
}

// NewContactOptions returns four orbits of 120 s with constant limits, in contact for a tenth of each.
func NewContactOptions() ContactOptions {
	wave := NewWaveOptions()
	wave.Fleet.Platforms, wave.Fleet.CellsPerPlatform = 6, 4
	wave.Fleet.GroundLink, wave.Fleet.Crosslink = &LinkConditions{RoundTripSeconds: 0.05}, &LinkConditions{RoundTripSeconds: 0.02}
	wave.DurationSeconds, wave.RequestsPerSecond, wave.OfferedLoad, wave.TenantCount, wave.StatefulFraction, wave.IsFlat = 480, 5, 0.9, 300, 0.5, true
	return ContactOptions{WaveOptions: wave, Contacts: Contacts{Share: 0.1, PeriodSeconds: 120}}
}

// GenerateContacts returns a wave whose platforms reach the ground only in contacts.
func GenerateContacts(options ContactOptions) (Scenario, error) {
	err := errors.Join(options.Contacts.validate(&options.Fleet), checkRange("duration in seconds", options.DurationSeconds, firstContactSeconds+lastContactSeconds, maxSeconds))
	if err != nil {
		return Scenario{}, err
	}
	ground := Link{Header: atTime(firstContactSeconds), Kind: LinkGround, LinkConditions: *options.Fleet.GroundLink, Contacts: &options.Contacts}
	ground.IsPlanned, ground.ForSeconds = !options.IsUnplanned, new(options.DurationSeconds-firstContactSeconds-lastContactSeconds)
	options.links = []Link{ground}
	if options.LacksCrosslinks {
		options.links = append(options.links, Link{Kind: LinkCrosslink, LinkConditions: LinkConditions{IsPlanned: ground.IsPlanned}, IsDown: true})
	}
	return GenerateWave(options.WaveOptions)
}
