package scenario

import (
	"strconv"
	"strings"
)

const maxGroundCellCount = 1000

// FormatGroundPlatformName returns the platform of the ground cell with the given index. Each has its own, as if at its own site.
func FormatGroundPlatformName(index int) string { return "g" + strconv.Itoa(index) }

// FormatGroundCellName returns the name of the ground cell with the given index.
func FormatGroundCellName(index int) string { return FormatGroundPlatformName(index) + "-c0" }

// IsGroundCell reports whether name is that of one of the fleet's ground cells.
func (f *Fleet) IsGroundCell(name string) bool {
	platform, hasSuffix := strings.CutSuffix(name, "-c0")
	_, isKnown := parseIndex(platform, "g", f.GroundCells)
	return hasSuffix && isKnown
}
