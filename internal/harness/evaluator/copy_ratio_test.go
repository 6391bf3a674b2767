package evaluator

import "testing"

func TestParseCopyRatioRefusesValuesOutOfRange(t *testing.T) {
	for _, text := range []string{"", "0.5", "0:1", "1.5:1", "0.5:-1", "NaN:1", "a:b"} {
		if ratio, err := ParseCopyRatio(text); err == nil {
			t.Errorf("ParseCopyRatio(%q) = %v, expected an error", text, ratio)
		}
	}
}

func TestDeltaCostsAtMostAFullCopy(t *testing.T) {
	ratio, err := ParseCopyRatio("0.25:0.5")
	if err != nil {
		t.Fatal(err)
	}
	for missingShare, expected := range map[float64]float64{0.125: 0.0625, 0.75: 0.25, 1: 0.25} {
		if actual := (&run{copyRatios: []CopyRatio{ratio}}).computeSentShare(7, missingShare); actual != expected {
			t.Errorf("computeSentShare(%g) = %g, expected %g", missingShare, actual, expected)
		}
	}
}
