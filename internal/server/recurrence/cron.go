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

const everyHourMask = 1<<24 - 1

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
// saving time repeats, and once in place of the hour that its start omits. Any other follows real time.
func (c *cronSchedule) findNext(previous time.Time) time.Time {
	previous = previous.In(c.location)
	if fields, hasFields := c.schedule.(*cron.SpecSchedule); !hasFields || fields.Hour&everyHourMask == everyHourMask {
		return c.schedule.Next(previous)
	}
	for wallClock := readWallClock(previous); ; {
		if wallClock = c.schedule.Next(wallClock); wallClock.IsZero() {
			return wallClock
		}
		next := time.Date(wallClock.Year(), wallClock.Month(), wallClock.Day(), wallClock.Hour(), wallClock.Minute(), 0, 0, c.location)
		// For an omitted time, Date may return the instant before or after the gap.
		if next = next.Add(max(0, wallClock.Sub(readWallClock(next)))); next.After(previous) {
			return next
		}
	}
}

// readWallClock returns the time in UTC that has the date and the time of day of instant.
func readWallClock(instant time.Time) time.Time {
	_, offsetSeconds := instant.Zone()
	return instant.UTC().Add(time.Duration(offsetSeconds) * time.Second)
}
