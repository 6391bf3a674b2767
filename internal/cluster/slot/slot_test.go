package slot

import "testing"

// The expected slot is the first four bytes of `printf '\x0ckorin-surveymosaic-17' | sha256sum`, modulo Count.
func TestComputeIsStable(t *testing.T) {
	if actual, expected := Compute("korin-survey", "mosaic-17"), 0x9fd40291%Count; actual != expected {
		t.Errorf("slot = %d, expected %d", actual, expected)
	}
}
