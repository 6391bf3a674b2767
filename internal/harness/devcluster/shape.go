package devcluster

import (
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/scenario"
)

const (
	maxServerCount = 64
	// maxCellsPerProcess keeps an agent's certificate, which lists its cells, within the size of a TLS handshake.
	maxCellsPerProcess = 1024
	maxAgentCount      = 8192
)

// Shape is what is fixed when a cluster is created.
type Shape struct {
	Fleet           scenario.Fleet `json:"fleet"`
	ServerCount     int            `json:"servers"`
	ShardCount      int            `json:"shards"`
	CellsPerProcess int            `json:"cells_per_process"`
	// SeparateTargets names cells and platforms that share no process with other cells, so that a fault can hit them alone.
	SeparateTargets []string `json:"separate_targets,omitempty"`
}

// NewShape returns 3 servers, one shard and one process a cell, with flat limits and no approval threshold.
func NewShape(platformCount, cellsPerPlatform int) Shape {
	fleet := scenario.NewFleet(platformCount, cellsPerPlatform)
	fleet.ApprovalThresholdWatts = 0
	return Shape{Fleet: fleet, ServerCount: 3, ShardCount: 1, CellsPerProcess: 1}
}

// Validate returns an error that names the value that is out of range.
func (s Shape) Validate() error {
	if err := s.Fleet.Validate(); err != nil {
		return err
	}
	switch {
	case s.ServerCount < 1 || s.ServerCount > maxServerCount:
		return fmt.Errorf("servers is %d, expected 1 to %d", s.ServerCount, maxServerCount)
	case s.ShardCount < 1 || s.ShardCount > s.Fleet.Platforms:
		return fmt.Errorf("shards is %d, expected 1 to the %d platforms", s.ShardCount, s.Fleet.Platforms)
	case s.CellsPerProcess < 1 || s.CellsPerProcess > maxCellsPerProcess:
		return fmt.Errorf("cells per process is %d, expected 1 to %d", s.CellsPerProcess, maxCellsPerProcess)
	case s.Fleet.CountCells() > maxAgentCount*s.CellsPerProcess:
		return fmt.Errorf("%d cells at %d a process exceed %d agent processes; raise --cells-per-process",
			s.Fleet.CountCells(), s.CellsPerProcess, maxAgentCount)
	}
	return nil
}

// groupCells returns the cells of each agent process. A process is named after its first cell.
func (s Shape) groupCells() [][]string {
	isBoundary := map[int]bool{}
	for _, target := range s.SeparateTargets {
		if firstCell, endCell, err := s.Fleet.ParseTarget(target); err == nil {
			isBoundary[firstCell], isBoundary[endCell] = true, true
		}
	}
	var groups [][]string
	// The cells of one process have equal devices. openGroups has the index of the last group with GPUs, and of the last without.
	openGroups := map[bool]int{}
	for cellIndex := range s.Fleet.CountCells() {
		if beginsGroundLink := s.Fleet.GroundLink != nil && cellIndex%s.Fleet.CellsPerPlatform == 0; beginsGroundLink || isBoundary[cellIndex] {
			clear(openGroups)
		}
		hasGPUs := s.Fleet.HasGPUs(cellIndex)
		groupIndex, isOpen := openGroups[hasGPUs]
		if !isOpen || len(groups[groupIndex]) == s.CellsPerProcess {
			groupIndex, openGroups[hasGPUs], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[groupIndex] = append(groups[groupIndex], s.Fleet.FormatCellName(cellIndex))
	}
	for index := range s.Fleet.GroundCells {
		groups = append(groups, []string{scenario.FormatGroundCellName(index)})
	}
	return groups
}
