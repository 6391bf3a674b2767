package scenario

import "math/rand/v2"

// drawPipelineEdges returns the indexes of the dependencies of each stage: a chain, a fan-in, a fan-out, a diamond, or layers of random widths.
func drawPipelineEdges(random *rand.Rand) (edges [][]int) {
	var widths []int
	switch shape, width := random.IntN(5), 2+random.IntN(7); shape {
	case 0:
		widths = []int{width, 1}
	case 1:
		widths = []int{1, width}
	case 2:
		widths = []int{1, width, 1}
	case 3:
		for range width {
			widths = append(widths, 1)
		}
	default:
		for range 3 + random.IntN(3) {
			widths = append(widths, 1+random.IntN(4))
		}
	}
	var previous []int
	for _, width := range widths {
		var layer []int
		for range width {
			layer, edges = append(layer, len(edges)), append(edges, previous)
		}
		previous = layer
	}
	return edges
}
