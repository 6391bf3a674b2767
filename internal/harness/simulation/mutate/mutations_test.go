package main

import "testing"

// A mutation whose pattern has gone from the source would otherwise show only in the next long run.
func TestEveryMutationAppliesToTheSource(t *testing.T) {
	t.Chdir("../../../..")
	for _, m := range listMutations() {
		if _, err := writeOverlay(m, t.TempDir()); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
}
