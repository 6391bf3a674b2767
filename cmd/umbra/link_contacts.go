package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/textfile"
	"github.com/kobalt-orbital/umbra/internal/base/units"
)

// maxContactCount of one platform fit in the steps of a plan.
const maxContactCount = 2000

// contact is the time [start, end) in which a link is up.
type contact struct {
	platform      string
	start, end    time.Time
	bitsPerSecond int64
}

// readContacts returns the steps of each platform in a table of contacts. It skips the contacts that have ended by now.
func readContacts(source io.Reader, now time.Time) (map[string][]*umbrav1.LinkStep, error) {
	rows, err := textfile.NewTable(source, "platform", "start", "end", "rate")
	if err != nil {
		return nil, err
	}
	contacts := map[string][]contact{}
	for err = rows.Next(); err == nil; err = rows.Next() {
		parsed, err := parseContact(rows, now)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", rows.GetLineNumber(), err)
		}
		if parsed.end.After(now) {
			contacts[parsed.platform] = append(contacts[parsed.platform], parsed)
		}
		if len(contacts[parsed.platform]) > maxContactCount {
			return nil, fmt.Errorf("line %d: platform %q has more than %d contacts", rows.GetLineNumber(), parsed.platform, maxContactCount)
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	if len(contacts) == 0 {
		return nil, errors.New("no contact ends in the future")
	}
	steps := map[string][]*umbrav1.LinkStep{}
	for platform, platformContacts := range contacts {
		steps[platform] = convertContacts(platformContacts, now)
	}
	return steps, nil
}

func parseContact(rows *textfile.Table, now time.Time) (contact, error) {
	start, startErr := units.ParseTime(rows.GetField("start"), now)
	end, endErr := units.ParseTime(rows.GetField("end"), now)
	rate, rateErr := parseLinkRate(rows.GetField("rate"))
	parsed := contact{rows.GetField("platform"), start, end, rate}
	switch err := cmp.Or(startErr, endErr, rateErr); {
	case err != nil:
		return parsed, err
	case parsed.platform == "":
		return parsed, errors.New("platform is empty")
	case !end.After(start):
		return parsed, fmt.Errorf("end=%s is not after start=%s", rows.GetField("end"), rows.GetField("start"))
	}
	return parsed, nil
}

// convertContacts returns steps that are 0 from now on outside contacts. Where contacts overlap, the highest rate holds.
func convertContacts(contacts []contact, now time.Time) []*umbrav1.LinkStep {
	times := []time.Time{now}
	for _, c := range contacts {
		times = append(times, c.start, c.end)
	}
	slices.SortFunc(times, time.Time.Compare)
	times = slices.CompactFunc(times, time.Time.Equal)
	steps := make([]*umbrav1.LinkStep, len(times))
	for index, start := range times {
		steps[index] = &umbrav1.LinkStep{Start: timestamppb.New(start)}
	}
	for _, c := range contacts {
		for index, _ := slices.BinarySearchFunc(times, c.start, time.Time.Compare); times[index].Before(c.end); index++ {
			steps[index].BitsPerSecond = max(steps[index].BitsPerSecond, c.bitsPerSecond)
		}
	}
	return slices.CompactFunc(steps, func(a, b *umbrav1.LinkStep) bool { return a.BitsPerSecond == b.BitsPerSecond })
}

// keepPresentContact returns next, a result of convertContacts, with the contact that previous has from now to a planned end, unless next has its own.
// Without it, the rest of that contact would count as a gap, in which nothing is dispatched.
func keepPresentContact(previous, next []*umbrav1.LinkStep, now time.Time) []*umbrav1.LinkStep {
	future := slices.IndexFunc(previous, func(step *umbrav1.LinkStep) bool { return step.Start.AsTime().After(now) })
	if next[0].BitsPerSecond > 0 || len(next) == 1 || future < 0 || future > 0 && previous[future-1].BitsPerSecond == 0 {
		return next
	}
	gap := slices.IndexFunc(previous[future:], func(step *umbrav1.LinkStep) bool { return step.BitsPerSecond == 0 })
	if gap < 0 {
		return next
	}
	isOverridden := func(step *umbrav1.LinkStep) bool { return !step.Start.AsTime().Before(next[1].Start.AsTime()) }
	return append(slices.DeleteFunc(slices.Clone(previous[max(0, future-1):future+gap+1]), isOverridden), next[1:]...)
}
