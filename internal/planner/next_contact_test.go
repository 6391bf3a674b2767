package planner_test

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/timeline"
)

func (d *dataPlane) findServiceTime() int64 {
	first := int64(timeline.Forever)
	for _, class := range d.planner.ListCellClasses(d.now) {
		first = min(first, class.JobServiceAt)
	}
	return first
}

func TestClassesOfAShardOutOfContactHaveItsNextContact(t *testing.T) {
	d := newDataPlane(t, 2, 1)
	expected := d.now + 10*minute
	for platform, gapLength := range map[string]int64{"p0": 20 * minute, "p1": 10 * minute} {
		d.replaceLinkPlan(&pb.LinkPlan{Platform: platform, GroundLink: d.listAlternatingSteps(0, gapLength)})
		d.silencePlatform(platform)
	}
	d.advance(4 * second)

	if actual := d.findServiceTime(); actual != expected {
		t.Errorf("service time = %d, expected %d", actual, expected)
	}
}

func TestContactOfADrainedPlatformIsNotTheShardsNextContact(t *testing.T) {
	d := newDataPlane(t, 2, 1)
	expected := d.now + 10*minute
	d.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: "p1-c0", Draining: true}}}, pb.Refusal_REFUSAL_NONE)
	d.planGroundLink(0, 10*minute)
	d.silencePlatform("p0")
	d.advance(4 * second)

	if actual := d.findServiceTime(); actual != expected {
		t.Errorf("service time = %d, expected %d", actual, expected)
	}
}
