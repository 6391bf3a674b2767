package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

func TestReadContactsMergesOverlapsAndNamesErrors(t *testing.T) {
	t.Parallel()
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	const header = "platform,start,end,rate\n"
	for text, expected := range map[string]string{
		header + "p0,15m,30m,2kb/s\np0,10m,20m,1kb/s\n":                                            "0s=0 10m0s=1000 15m0s=2000 30m0s=0 ",
		"\ufeffRate;Platform;Start;End\r\n8;p0;2029-12-31T23:59:00Z;2030-01-01T01:05:00+01:00\r\n": "-1m0s=8 5m0s=0 ",
		header + "p0,20m,10m,8\n":                                   "line 2: end=10m is not after start=20m",
		header + ",10m,20m,8\n":                                     "line 2: platform is empty",
		header + "p0,2020-01-01T00:00:00Z,2020-01-01T00:10:00Z,8\n": "no contact ends in the future",
		header + strings.Repeat("p0,1m,2m,8\n", 3000):               `line 2002: platform "p0" has more than 2000 contacts`,
	} {
		steps, err := readContacts(strings.NewReader(text), now)
		var actual strings.Builder
		for _, step := range steps["p0"] {
			fmt.Fprintf(&actual, "%v=%d ", step.Start.AsTime().Sub(now), step.BitsPerSecond)
		}
		if err != nil {
			actual.WriteString(err.Error())
		}
		if actual.String() != expected {
			t.Errorf("readContacts(%.80q) = %q, expected %q", text, actual.String(), expected)
		}
	}
}

func TestImportKeepsTheContactInProgress(t *testing.T) {
	now := time.Unix(100, 0)
	// Each pair is a start in seconds, and a rate.
	toSteps := func(pairs [][2]int64) (steps []*umbrav1.LinkStep) {
		for _, pair := range pairs {
			steps = append(steps, &umbrav1.LinkStep{Start: timestamppb.New(time.Unix(pair[0], 0)), BitsPerSecond: pair[1]})
		}
		return steps
	}
	later := [][2]int64{{100, 0}, {200, 7}, {300, 0}}
	for name, test := range map[string]struct{ previous, next, expected [][2]int64 }{
		"a contact in progress":     {[][2]int64{{50, 5}, {150, 0}, {160, 5}, {170, 0}}, later, [][2]int64{{50, 5}, {150, 0}, {200, 7}, {300, 0}}},
		"one that meets the next":   {[][2]int64{{50, 5}, {250, 0}}, later, [][2]int64{{50, 5}, {200, 7}, {300, 0}}},
		"one that the file has":     {[][2]int64{{50, 5}, {150, 0}}, [][2]int64{{90, 7}, {120, 0}}, [][2]int64{{90, 7}, {120, 0}}},
		"one without an end":        {[][2]int64{{50, 5}}, later, later},
		"a gap":                     {[][2]int64{{50, 0}, {150, 5}, {160, 0}}, later, later},
		"one before the first step": {[][2]int64{{150, 0}, {160, 5}}, later, [][2]int64{{150, 0}, {200, 7}, {300, 0}}},
		"a file without any rate":   {[][2]int64{{50, 5}, {150, 0}}, later[:1], later[:1]},
		"no plan":                   {nil, later, later},
	} {
		actual := keepPresentContact(toSteps(test.previous), toSteps(test.next), now)
		if !proto.Equal(&umbrav1.LinkPlan{GroundLink: actual}, &umbrav1.LinkPlan{GroundLink: toSteps(test.expected)}) {
			t.Errorf("%s: steps = %v, expected %v", name, actual, test.expected)
		}
	}
}
