package agent

import (
	"slices"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

func TestBatchesAreBoundedByLengthAndByBytes(t *testing.T) {
	for size, expected := range map[int][]int{1: {maxBatchLength, 1}, maxBatchBytes / 1024: {1024, 1024, 1}} {
		queue := slices.Repeat([]int{size}, maxBatchLength+1)
		var lengths []int
		for len(queue) > 0 {
			lengths = append(lengths, len(takeBatch(&queue, func(item int) int { return item }, wait.NewSignal())))
		}
		if !slices.Equal(lengths, expected) {
			t.Errorf("items of %d bytes: batch lengths = %v, expected %v", size, lengths, expected)
		}
	}
}
