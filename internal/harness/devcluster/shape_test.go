package devcluster

import (
	"fmt"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

func TestCellsWithEqualDevicesShareAProcessUpToEachBoundary(t *testing.T) {
	shape := NewShape(2, 6)
	shape.CellsPerProcess, shape.SeparateTargets = 3, []string{"p1-c3"}
	shape.Fleet.GPUs, shape.Fleet.GroundLink = &scenario.GPUs{CellInterval: 4}, &scenario.LinkConditions{}
	const expected = "[[p0-c0 p0-c4] [p0-c1 p0-c2 p0-c3] [p0-c5] [p1-c0 p1-c1] [p1-c2] [p1-c3] [p1-c4 p1-c5]]"
	if groups := fmt.Sprint(shape.groupCells()); groups != expected {
		t.Errorf("groups are %s, expected %s", groups, expected)
	}
}
