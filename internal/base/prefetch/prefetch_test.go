package prefetch

import "testing"

func TestReadsEachLineAndTheLastByteWithinBounds(t *testing.T) {
	memory := make([]byte, 4*cacheLineBytes)
	for index := range memory {
		memory[index] = 100
	}
	inner := memory[1 : 1+2*cacheLineBytes+5]
	clear(inner)
	inner[0], inner[cacheLineBytes], inner[2*cacheLineBytes], inner[len(inner)-1] = 1, 2, 4, 8

	if sum := Slice(inner); sum != 15 {
		t.Errorf("sum = %d, expected 15", sum)
	}
	if sum := Slice[int](nil) + Struct[int](nil) + String("") + Struct(&struct{}{}); sum != 0 {
		t.Errorf("sum of empty values = %d, expected 0", sum)
	}
}
