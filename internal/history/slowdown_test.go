package history

import "testing"

func TestProfileThatOnlyOmitsPaddingIsNoSlowdown(t *testing.T) {
	newRevision := func(segments ...Segment) *Revision {
		return &Revision{Position{Time: 10 * second}, TaskRecord{Status: Status{State: StateRunning}, Reservation: segments}}
	}
	previous := newRevision(Segment{0, 11 * second, Load{Power: 10}}, Segment{20 * second, 105 * second, jobLoad})
	for revision, expected := range map[*Revision]bool{
		newRevision(Segment{20 * second, 100 * second, jobLoad}): false,
		newRevision(Segment{30 * second, 100 * second, jobLoad}): true,
		newRevision(Segment{20 * second, 74 * second, jobLoad}):  true,
	} {
		if actual := isSilentlySlowed(previous, revision); actual != expected {
			t.Errorf("isSilentlySlowed = %t for %v, expected %t", actual, revision.Reservation, expected)
		}
	}
}
