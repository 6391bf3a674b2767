package planner_test

import (
	"fmt"
	"testing"
)

func TestJobStartedWhileOnlyOnePlatformIsConnectedCanCheckpointLater(t *testing.T) {
	d := newDataPlane(t, 2, 5)
	for index := range 5 {
		d.silent[fmt.Sprint("p1-c", index)] = true
	}
	d.advance(5 * second)
	id := d.submit("p0-c0")
	clear(d.silent)
	d.advance(10 * second)
	d.checkpoint(id)
}
