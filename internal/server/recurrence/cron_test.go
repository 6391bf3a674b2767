package recurrence

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/server/serverpb"
)

func parseTime(text string) time.Time { return require.Value(time.Parse(time.RFC3339, text)) }

func TestCronOccurrences(t *testing.T) {
	for _, c := range []struct {
		cron, zone, start string
		expected          []string
	}{
		{"30 2 * * *", "Europe/Berlin", "2027-03-27T12:00:00Z", []string{"03-28 01:30", "03-29 00:30"}},
		{"30 2 * * *", "America/New_York", "2027-03-13T12:00:00Z", []string{"03-14 07:30", "03-15 06:30"}},
		{"30 1 * * *", "America/New_York", "2027-11-06T12:00:00Z", []string{"11-07 05:30", "11-08 06:30"}},
		{"30 2 * * *", "Europe/Berlin", "2027-10-30T12:00:00Z", []string{"10-31 01:30", "11-01 01:30"}},
		{"30 * * * *", "Europe/Berlin", "2027-10-31T00:00:00Z", []string{"10-31 00:30", "10-31 01:30", "10-31 02:30"}},
		{"0 0 * * 7", "UTC", "2027-01-01T00:00:00Z", []string{"01-03 00:00", "01-10 00:00"}},
		{"0 0 * * 3-7/2", "UTC", "2027-01-01T00:00:00Z", []string{"01-03 00:00", "01-06 00:00", "01-08 00:00"}},
		{"@daily", "Asia/Kathmandu", "2027-01-01T00:00:00Z", []string{"01-01 18:15", "01-02 18:15"}},
	} {
		parsed, next := require.Value(parseCron(&umbrav1.Trigger{Cron: c.cron, TimeZone: c.zone})), parseTime(c.start)
		var actual []string
		for range c.expected {
			next = parsed.findNext(next)
			actual = append(actual, next.UTC().Format("01-02 15:04"))
		}
		if !slices.Equal(actual, c.expected) {
			t.Errorf("%q in %s occurs at %v UTC, expected %v", c.cron, c.zone, actual, c.expected)
		}
	}
}

func TestCatchUpPolicies(t *testing.T) {
	for _, c := range []struct {
		policy   umbrav1.CatchUpPolicy
		now      string
		expected []string
	}{
		{umbrav1.CatchUpPolicy_CATCH_UP_POLICY_ALL, "02:30:00", []string{"00:00", "01:00", "02:00"}},
		{umbrav1.CatchUpPolicy_CATCH_UP_POLICY_LATEST, "02:30:00", []string{"02:00"}},
		{umbrav1.CatchUpPolicy_CATCH_UP_POLICY_NONE, "02:00:30", []string{"02:00"}},
		{umbrav1.CatchUpPolicy_CATCH_UP_POLICY_NONE, "02:30:00", nil},
	} {
		schedule := &umbrav1.Schedule{Trigger: &umbrav1.Trigger{Cron: "@hourly", CatchUp: c.policy}, NextTime: timestamppb.New(parseTime("2027-01-01T00:00:00Z"))}
		var actual []string
		for {
			run := require.Value(takeCronOccurrence(&serverpb.ScheduleRecord{Schedule: schedule}, parseTime("2027-01-01T"+c.now+"Z")))
			if run == nil {
				break
			}
			actual = append(actual, run.OccurredAt.AsTime().Format("15:04"))
		}
		if !slices.Equal(actual, c.expected) || int(schedule.SkippedCount) != 3-len(c.expected) || schedule.NextTime.AsTime().Hour() != 3 {
			t.Errorf("%s at %s: runs = %v and schedule = {%v}, expected %v, the others skipped, and the next at 03:00", c.policy, c.now, actual, schedule, c.expected)
		}
	}
}

func checkCronOccurrences(trigger *umbrav1.Trigger, start string, expected ...string) error {
	parsed, next := require.Value(parseCron(trigger)), parseTime(start)
	var actual []string
	for range expected {
		next = parsed.findNext(next)
		actual = append(actual, next.UTC().Format(time.RFC3339))
	}
	if !slices.Equal(actual, expected) {
		return fmt.Errorf("{%v} occurs at %v, expected %v", trigger, actual, expected)
	}
	return nil
}

func TestEachTimeOfAnOmittedHourOccursAnHourLater(t *testing.T) {
	const start = "2027-03-27T12:00:00Z"
	expected := []string{"2027-03-28T01:00:00Z", "2027-03-28T01:30:00Z"}
	require.NoError(t, checkCronOccurrences(&umbrav1.Trigger{Cron: "0,30 3 * * *", TimeZone: "Europe/Berlin"}, start, expected...))

	require.NoError(t, checkCronOccurrences(&umbrav1.Trigger{Cron: "0,30 2 * * *", TimeZone: "Europe/Berlin"}, start, expected...))
}

func TestHourlyExpressionOccursOnADayWithoutMidnight(t *testing.T) {
	// Daylight saving time began in Cairo on 2024-04-26 at 00:00.
	const start = "2024-04-20T12:00:00Z"
	require.NoError(t, checkCronOccurrences(&umbrav1.Trigger{Cron: "0 * * * THU", TimeZone: "Africa/Cairo"}, start, "2024-04-24T22:00:00Z"))

	require.NoError(t, checkCronOccurrences(&umbrav1.Trigger{Cron: "0 * * * FRI", TimeZone: "Africa/Cairo"}, start, "2024-04-25T22:00:00Z"))
}

// listMatchingMinutes examines every minute after start and before end. The expression has the given minutes and hours, and no day but isDay.
func listMatchingMinutes(location *time.Location, start, end time.Time, minutes, hours []int, isDay func(time.Weekday) bool) (matches []int64) {
	for instant := start.Add(time.Minute); instant.Before(end); instant = instant.Add(time.Minute) {
		// A named hour is also read on the clock of the day before, if the present one omits it.
		wallClocks := []time.Time{instant.In(location)}
		if earlierOffset := getOffset(instant.Add(-day).In(location)); hours != nil {
			earlier := instant.UTC().Add(earlierOffset)
			if shift := getOffset(wallClocks[0]) - earlierOffset; shift > 0 && getOffset(instant.Add(-shift).In(location)) == earlierOffset {
				wallClocks = append(wallClocks, earlier)
			}
		}
		if slices.ContainsFunc(wallClocks, func(wallClock time.Time) bool {
			return slices.Contains(minutes, wallClock.Minute()) && (hours == nil || slices.Contains(hours, wallClock.Hour())) && isDay(wallClock.Weekday())
		}) {
			matches = append(matches, instant.Unix())
		}
	}
	return matches
}

func TestCronAgreesWithAnExhaustiveSearchAroundChangesOfTheOffset(t *testing.T) {
	for _, c := range []struct {
		zone, date    string
		repeatsAnHour bool
	}{
		{"Europe/Berlin", "2027-03-28", false}, {"America/New_York", "2027-03-14", false}, {"Africa/Cairo", "2027-04-30", false},
		{"America/Santiago", "2027-09-05", false}, {"America/Nuuk", "2027-03-27", false}, {"Australia/Lord_Howe", "2027-10-03", false},
		{"Antarctica/Troll", "2027-03-28", false}, {"Europe/Berlin", "2040-12-31", false},
		{"Europe/Berlin", "2027-10-31", true}, {"America/Havana", "2027-11-07", true}, {"Asia/Beirut", "2027-10-31", true},
	} {
		change := parseTime(c.date + "T00:00:00Z")
		start, end := change.Add(-2*day), change.Add(2*day)
		for hoursField, hours := range map[string][]int{"*": nil, "0": {0}, "2": {2}, "1-3": {1, 2, 3}, "0,23": {0, 23}} {
			if c.repeatsAnHour && hours != nil {
				continue
			}
			for dayField, isDay := range map[string]func(time.Weekday) bool{
				"*": func(time.Weekday) bool { return true }, fmt.Sprint(int(change.Weekday())): func(weekday time.Weekday) bool { return weekday == change.Weekday() },
			} {
				trigger := &umbrav1.Trigger{Cron: fmt.Sprintf("10,35 %s * * %s", hoursField, dayField), TimeZone: c.zone}
				parsed := require.Value(parseCron(trigger))
				var actual []int64
				for next := parsed.findNext(start); next.Before(end); next = parsed.findNext(next) {
					actual = append(actual, next.Unix())
				}
				if expected := listMatchingMinutes(parsed.location, start, end, []int{10, 35}, hours, isDay); !slices.Equal(actual, expected) {
					t.Errorf("{%v} around %s occurs at %v, expected %v", trigger, c.date, actual, expected)
				}
			}
		}
	}
}
