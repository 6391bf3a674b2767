package recurrence

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // A server may lack the system's zones.

	"github.com/robfig/cron/v3"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

const (
	everyHourMask = 1<<24 - 1
	day           = 24 * time.Hour
)

var rangeToSundayPattern = regexp.MustCompile(`^([0-6])-7(?:/([1-7]))?$`)

// cronSchedule yields the occurrences of a Trigger.Cron.
type cronSchedule struct {
	schedule cron.Schedule
	location *time.Location
}

func parseCron(trigger *umbrav1.Trigger) (*cronSchedule, error) {
	if strings.Contains(trigger.Cron, "TZ=") || trigger.TimeZone == "Local" {
		return nil, errors.New("expected a zone such as Europe/Berlin in time_zone")
	}
	location, err := time.LoadLocation(trigger.TimeZone)
	if err != nil {
		return nil, err
	}
	if text, isInterval := strings.CutPrefix(trigger.Cron, "@every "); isInterval {
		// The parser would round these without an error.
		if interval, err := time.ParseDuration(text); err == nil && (interval < time.Second || interval%time.Second != 0) {
			return nil, errors.New("expected a positive whole number of seconds")
		}
	}
	schedule, err := cron.ParseStandard(replaceSeventhDay(trigger.Cron))
	return &cronSchedule{schedule, location}, err
}

// replaceSeventhDay writes Sunday as 0 in the last of five fields, since the parser lacks the 7 of crontab(5).
func replaceSeventhDay(expression string) string {
	fields := strings.Fields(expression)
	if len(fields) != 5 {
		return expression
	}
	ranges := strings.Split(fields[4], ",")
	for index, text := range ranges {
		if text == "7" {
			ranges[index] = "0"
		} else if match := rangeToSundayPattern.FindStringSubmatch(text); match != nil {
			firstDay, _ := strconv.Atoi(match[1]) // The pattern admits only digits.
			step, _ := strconv.Atoi(cmp.Or(match[2], "1"))
			if ranges[index] = fmt.Sprintf("%d-6/%d", firstDay, step); (7-firstDay)%step == 0 {
				ranges[index] += ",0"
			}
		}
	}
	return strings.Join(append(fields[:4], strings.Join(ranges, ",")), " ")
}

// findNext returns the first occurrence after previous, or the zero time if there is none.
//
// An expression that names its hours follows the wall clock, so it occurs once in an hour that the end of daylight
// saving time repeats, and an hour later in one that its start omits. Any other follows real time.
// The library gets only fixed offsets, since it mishandles their changes.
func (c *cronSchedule) findNext(previous time.Time) time.Time {
	previous = previous.In(c.location)
	switch fields, hasFields := c.schedule.(*cron.SpecSchedule); {
	case !hasFields:
		return c.schedule.Next(previous)
	case fields.Hour&everyHourMask == everyHourMask:
		return c.findNextInRealTime(previous)
	}
	return c.findNextOnWallClock(previous)
}

// findNextInRealTime returns the first instant after previous at which the wall clock matches.
func (c *cronSchedule) findNextInRealTime(previous time.Time) time.Time {
	for start := previous.Add(time.Second); ; {
		next := c.schedule.Next(start.Add(-time.Second).In(time.FixedZone("", int(getOffset(start).Seconds()))))
		_, end := start.ZoneBounds()
		// On the last day of a leap year, ZoneBounds can return an end that has passed.
		if !end.IsZero() && !end.After(start) {
			end = end.Add(day)
		}
		if end.IsZero() || next.Before(end) {
			return next
		}
		start = end
	}
}

// findNextOnWallClock returns the first instant after previous that stands for a matching time of the wall clock.
func (c *cronSchedule) findNextOnWallClock(previous time.Time) (earliest time.Time) {
	// Near a change of the offset, that time can be earlier than the wall clock of previous.
	wallClock := previous.UTC().Add(min(getOffset(previous.Add(-day)), getOffset(previous), getOffset(previous.Add(day))))
	for {
		if wallClock = c.schedule.Next(wallClock); wallClock.IsZero() {
			return earliest
		}
		next := time.Date(wallClock.Year(), wallClock.Month(), wallClock.Day(), wallClock.Hour(), wallClock.Minute(), 0, 0, c.location)
		// For an omitted time, Date may return the instant before or after the gap.
		difference := wallClock.Sub(next.Add(getOffset(next)))
		if next = next.Add(max(0, difference)); !next.After(previous) {
			continue
		}
		if earliest.IsZero() || next.Before(earliest) {
			earliest = next
		}
		// Only an omitted time can come after a later one.
		if difference == 0 {
			return earliest
		}
	}
}

// getOffset returns by how much the wall clock of instant is ahead of UTC.
func getOffset(instant time.Time) time.Duration {
	_, offsetSeconds := instant.Zone()
	return time.Duration(offsetSeconds) * time.Second
}
