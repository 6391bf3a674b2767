package orbit

import (
	"math"
	"time"
)

// Station is a ground station on a spherical Earth.
type Station struct {
	LatitudeDegrees  float64 `json:"latitude_degrees"`
	LongitudeDegrees float64 `json:"longitude_degrees"`
	// MinElevationDegrees is the angle above the horizon from which it tracks a satellite.
	MinElevationDegrees float64 `json:"min_elevation_degrees,omitempty"`
}

// getZenith returns the unit vector toward the station in the equatorial frame of date.
func (s Station) getZenith(at time.Time) vector {
	siderealDegrees := 280.46061837 + 360.98564736629*countDaysSinceJ2000(at)
	sinLongitude, cosLongitude := math.Sincos((siderealDegrees + s.LongitudeDegrees) * radiansPerDegree)
	sinLatitude, cosLatitude := math.Sincos(s.LatitudeDegrees * radiansPerDegree)
	return vector{cosLatitude * cosLongitude, cosLatitude * sinLongitude, sinLatitude}
}

// IsVisible reports whether any of stations can track the satellite at a time.
func (e Elements) IsVisible(stations []Station, at time.Time) bool {
	position := e.getPosition(at)
	for _, station := range stations {
		radial := position.dot(station.getZenith(at))
		distance := math.Sqrt(position.dot(position) - 2*earthRadiusKm*radial + earthRadiusKm*earthRadiusKm)
		if radial-earthRadiusKm > distance*math.Sin(station.MinElevationDegrees*radiansPerDegree) {
			return true
		}
	}
	return false
}

// FindContactTransitions is FindShadowTransitions for the times in which IsVisible holds.
func (e Elements) FindContactTransitions(stations []Station, from, to time.Time) []Transition {
	return findTransitions(from, to, func(at time.Time) bool { return e.IsVisible(stations, at) })
}
