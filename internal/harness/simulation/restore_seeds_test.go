package simulation

import "testing"

func TestRestoreSeedsThatHaveFailed(t *testing.T) {
	for seed, trigger := range map[uint64]string{
		14001367: "a forgotten claim names a deleted point",
		14003110: "a cell deletes the point of a task whose cancellation is lost",
		14003548: "a stage would delay its own dependency",
	} {
		if err := Run(WorkloadRestores, seed, nil).Err; err != nil {
			t.Errorf("seed %d, in which %s: %v", seed, trigger, err)
		}
	}
}
