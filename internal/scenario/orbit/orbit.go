// Package orbit predicts when a satellite in low Earth orbit is in the Earth's shadow, and when
// a ground station sees it. It propagates mean elements with the secular effects of J2, without
// drag, and models the shadow as a cylinder. Within a day of the elements' epoch
// that places a transition to within seconds.
package orbit

import (
	"fmt"
	"math"
	"time"
)

// The WGS 72 constants, which two-line element sets assume.
const (
	earthRadiusKm          = 6378.135
	gravitationalParameter = 398600.8 // km^3/s^2
	j2                     = 0.001082616
	radiansPerDegree       = math.Pi / 180
)

// Elements are the mean orbital elements of a satellite. Angles are in radians.
type Elements struct {
	Name              string
	Epoch             time.Time
	Inclination       float64
	AscendingNode     float64
	Eccentricity      float64
	ArgumentOfPerigee float64
	MeanAnomaly       float64
	// MeanMotion is the rate of the mean anomaly in radians a second. As in a
	// two-line element set, it already includes the secular effect of J2.
	MeanMotion float64
}

type vector [3]float64

func (v vector) dot(w vector) float64 { return v[0]*w[0] + v[1]*w[1] + v[2]*w[2] }

// getPosition returns the position in kilometers in the equatorial frame of date.
func (e Elements) getPosition(at time.Time) vector {
	elapsed := at.Sub(e.Epoch).Seconds()
	sinInclination, cosInclination := math.Sincos(e.Inclination)
	semiMajorAxis := math.Cbrt(gravitationalParameter / (e.MeanMotion * e.MeanMotion))
	semiLatusRectum := semiMajorAxis * (1 - e.Eccentricity*e.Eccentricity)
	precessionRate := 1.5 * j2 * e.MeanMotion * (earthRadiusKm / semiLatusRectum) * (earthRadiusKm / semiLatusRectum)
	node := e.AscendingNode - precessionRate*cosInclination*elapsed
	perigee := e.ArgumentOfPerigee + precessionRate*(2-2.5*sinInclination*sinInclination)*elapsed

	sinAnomaly, cosAnomaly := math.Sincos(solveKepler(e.MeanAnomaly+e.MeanMotion*elapsed, e.Eccentricity))
	radius := semiMajorAxis * (1 - e.Eccentricity*cosAnomaly)
	trueAnomaly := math.Atan2(math.Sqrt(1-e.Eccentricity*e.Eccentricity)*sinAnomaly, cosAnomaly-e.Eccentricity)
	sinLatitude, cosLatitude := math.Sincos(perigee + trueAnomaly)
	sinNode, cosNode := math.Sincos(node)
	return vector{
		radius * (cosNode*cosLatitude - sinNode*sinLatitude*cosInclination),
		radius * (sinNode*cosLatitude + cosNode*sinLatitude*cosInclination),
		radius * sinLatitude * sinInclination,
	}
}

// solveKepler returns the eccentric anomaly by Newton's method, which converges
// from pi for every elliptic orbit.
func solveKepler(meanAnomaly, eccentricity float64) float64 {
	meanAnomaly -= 2 * math.Pi * math.Floor(meanAnomaly/(2*math.Pi))
	anomaly := math.Pi
	for range 50 {
		sin, cos := math.Sincos(anomaly)
		correction := (anomaly - eccentricity*sin - meanAnomaly) / (1 - eccentricity*cos)
		anomaly -= correction
		if math.Abs(correction) < 1e-7 {
			break
		}
	}
	return anomaly
}

func countDaysSinceJ2000(at time.Time) float64 {
	const j2000UnixSeconds = 946728000
	return (float64(at.UnixMilli())/1000 - j2000UnixSeconds) / 86400
}

// getSunDirection returns the unit vector toward the Sun in the equatorial frame
// of date, by the Astronomical Almanac's low-precision formula (0.01 degrees).
func getSunDirection(at time.Time) vector {
	days := countDaysSinceJ2000(at)
	meanAnomaly := (357.528 + 0.9856003*days) * radiansPerDegree
	longitude := (280.460 + 0.9856474*days + 1.915*math.Sin(meanAnomaly) + 0.020*math.Sin(2*meanAnomaly)) * radiansPerDegree
	sinObliquity, cosObliquity := math.Sincos((23.439 - 4e-7*days) * radiansPerDegree)
	sinLongitude, cosLongitude := math.Sincos(longitude)
	return vector{cosLongitude, cosObliquity * sinLongitude, sinObliquity * sinLongitude}
}

// IsInShadow reports whether the Earth hides the Sun from the satellite at a time.
func (e Elements) IsInShadow(at time.Time) bool {
	position := e.getPosition(at)
	sunward := position.dot(getSunDirection(at))
	return sunward < 0 && position.dot(position)-sunward*sunward < earthRadiusKm*earthRadiusKm
}

// Transition is an entry into the shadow or a contact, or an exit from it.
type Transition struct {
	Time    time.Time
	IsEntry bool
}

// FindShadowTransitions returns the transitions between from and to, in order,
// to the millisecond. It may miss a grazing eclipse of less than 30 s.
func (e Elements) FindShadowTransitions(from, to time.Time) []Transition {
	return findTransitions(from, to, e.IsInShadow)
}

func findTransitions(from, to time.Time, isInside func(time.Time) bool) []Transition {
	const searchStep = 30 * time.Second
	var transitions []Transition
	wasInside := isInside(from)
	for from.Before(to) {
		next := from.Add(min(searchStep, to.Sub(from)))
		if isInside(next) != wasInside {
			transitions = append(transitions, Transition{bisectTransition(from, next, isInside), !wasInside})
			wasInside = !wasInside
		}
		from = next
	}
	return transitions
}

func bisectTransition(before, after time.Time, isInside func(time.Time) bool) time.Time {
	wasInside := isInside(before)
	for after.Sub(before) > time.Millisecond {
		if middle := before.Add(after.Sub(before) / 2); isInside(middle) == wasInside {
			before = middle
		} else {
			after = middle
		}
	}
	return after
}

func computeMeanMotion(semiMajorAxisKm float64) float64 {
	return math.Sqrt(gravitationalParameter / (semiMajorAxisKm * semiMajorAxisKm * semiMajorAxisKm))
}

// GenerateWalker returns a Walker delta constellation of circular orbits at
// 550 km and 53 degrees, with about as many planes as satellites in a plane.
func GenerateWalker(satelliteCount int) []Elements {
	planeCount := int(math.Ceil(math.Sqrt(float64(satelliteCount))))
	satellites := make([]Elements, satelliteCount)
	for i := range satellites {
		// Consecutive satellites are in adjacent planes and one phase step apart (F = 1).
		satellites[i] = Elements{
			Name:          fmt.Sprintf("WALKER %d", i),
			Epoch:         time.Date(2027, time.March, 20, 0, 0, 0, 0, time.UTC),
			Inclination:   53 * radiansPerDegree,
			AscendingNode: 2 * math.Pi * float64(i%planeCount) / float64(planeCount),
			MeanAnomaly:   2 * math.Pi * float64(i) / float64(satelliteCount),
			MeanMotion:    computeMeanMotion(earthRadiusKm + 550),
		}
	}
	return satellites
}
