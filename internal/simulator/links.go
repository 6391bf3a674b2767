package simulator

import (
	"context"
	"slices"
	"time"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/fault"
	"github.com/kobalt-orbital/umbra/internal/scenario"
	"github.com/kobalt-orbital/umbra/internal/simulator/link"
)

// terminal is a platform's end of one link.
type terminal struct{ transmitter, receiver link.Channel }

// getRoute returns the route of a connection that the platform dials over a ground link.
func (t *terminal) getRoute() *link.Route {
	return &link.Route{Outbound: link.Path{&t.transmitter}, Inbound: link.Path{&t.receiver}}
}

// newTerminals returns one terminal for each platform, or nil if the fleet line lacks conditions, the link's field.
func (s *Simulator) newTerminals(kind string, conditions *scenario.LinkConditions) []terminal {
	if conditions == nil {
		return nil
	}
	terminals := make([]terminal, s.config.Fleet.Platforms)
	for platformIndex := range terminals {
		getState := func() scenario.LinkState {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			state, _ := s.links.GetState(kind, platformIndex, time.Since(s.startTime))
			return state
		}
		terminals[platformIndex].transmitter.GetState, terminals[platformIndex].receiver.GetState = getState, getState
		// The traffic of a crosslink shrinks with a scaled scenario. The control messages of a ground link do not.
		if orbits := s.config.Fleet.Orbits; orbits != nil && kind == scenario.LinkCrosslink {
			terminals[platformIndex].transmitter.TimeScale, terminals[platformIndex].receiver.TimeScale = orbits.TimeScale, orbits.TimeScale
		}
	}
	return terminals
}

// findGroundRoute returns the route of a connection between an agent and a server, or nil for any other.
func (s *Simulator) findGroundRoute(request fault.LinkRequest) *link.Route {
	s.mutex.Lock()
	targetIndex := slices.IndexFunc(s.cells, func(c cell) bool { return c.transferAddress == request.Address })
	s.mutex.Unlock()
	sourceIndex, err := s.config.Fleet.ParseCellName(request.Source)
	switch isFromAgent := err == nil; {
	case isFromAgent && targetIndex < 0 && request.Address != s.config.BackplaneAddress:
		return s.groundTerminals[sourceIndex/s.config.Fleet.CellsPerPlatform].getRoute()
	case !isFromAgent && targetIndex >= 0:
		route := s.groundTerminals[targetIndex/s.config.Fleet.CellsPerPlatform].getRoute()
		return &link.Route{Outbound: route.Inbound, Inbound: route.Outbound}
	}
	return nil
}

// FindCrosslink implements backplane.Fleet.
func (s *Simulator) FindCrosslink(sourcePlatformIndex, targetPlatformIndex int) *link.Route {
	if s.crosslinkTerminals == nil || sourcePlatformIndex == targetPlatformIndex {
		return nil
	}
	source, target := &s.crosslinkTerminals[sourcePlatformIndex], &s.crosslinkTerminals[targetPlatformIndex]
	return &link.Route{Outbound: link.Path{&source.transmitter, &target.receiver}, Inbound: link.Path{&target.transmitter, &source.receiver}}
}

var linkKindNames = map[umbrav1.LinkKind]string{
	umbrav1.LinkKind_LINK_KIND_GROUND: scenario.LinkGround, umbrav1.LinkKind_LINK_KIND_CROSSLINK: scenario.LinkCrosslink,
}

func (c controlService) InjectLink(ctx context.Context, request *umbrav1.InjectLinkRequest) (*umbrav1.InjectLinkResponse, error) {
	startTime := time.Now()
	if request.StartTime != nil {
		startTime = request.StartTime.AsTime()
	}
	event := &scenario.Link{Kind: linkKindNames[request.Link], Platforms: request.Platforms, IsDown: request.Down, LinkConditions: scenario.LinkConditions{
		RoundTripSeconds: request.RoundTrip.AsDuration().Seconds(), BitsPerSecond: request.BitsPerSecond, LossFraction: request.LossFraction,
		GapSeconds: request.Gap.AsDuration().Seconds(), GapPeriodSeconds: request.GapPeriod.AsDuration().Seconds(),
	}}
	if request.Duration != nil {
		event.ForSeconds = new(request.Duration.AsDuration().Seconds())
	}
	return &umbrav1.InjectLinkResponse{}, c.simulator.inject(ctx, func() journalRecord {
		event.At = startTime.Sub(c.simulator.startTime).Seconds()
		return journalRecord{Link: event}
	})
}
