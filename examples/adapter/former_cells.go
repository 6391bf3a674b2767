package main

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// namePattern matches the names that the servers accept.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// cellHistory stores the published cells, so that the next process too knows the values that its file omits.
type cellHistory struct {
	path   string
	stored *umbrav1.PublishTelemetryRequest
	// isUnwritten is set if the last write of stored has failed.
	isUnwritten bool
	// formerCells holds those that only an earlier process has published.
	formerCells []*umbrav1.CellTelemetry
}

func loadCellHistory(directory string) *cellHistory {
	h := &cellHistory{path: filepath.Join(directory, "published-cells.json"), stored: &umbrav1.PublishTelemetryRequest{}}
	if err := readMessage(h.path, h.stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Error("the list of published cells is unreadable", "path", h.path, "error", err)
	}
	h.formerCells = slices.Clone(h.stored.Cells)
	return h
}

// listSensedCells returns the former cells whose agents use this sensor. The others may have a new publisher.
func (h *cellHistory) listSensedCells(latest *latestTelemetry) []*umbrav1.CellTelemetry {
	return slices.DeleteFunc(slices.Clone(h.formerCells), func(cell *umbrav1.CellTelemetry) bool {
		_, isSensed := latest.sensedCells.Load(cell.Cell)
		return !isSensed
	})
}

// fillOmittedValues gives each of cells its last platform, safety share, backplane rate and transfer heat, where it lacks a valid one.
// The servers keep omitted values too, so the agents sense what was planned.
func (h *cellHistory) fillOmittedValues(cells []*umbrav1.CellTelemetry) {
	storedCells := map[string]*umbrav1.CellTelemetry{}
	for _, cell := range h.stored.Cells {
		storedCells[cell.Cell] = cell
	}
	for _, cell := range cells {
		stored := storedCells[cell.Cell]
		if stored == nil {
			continue
		}
		if !namePattern.MatchString(cell.Platform) && cell.Platform != stored.Platform {
			slog.Warn("using the last platform of a cell without a valid one", "cell", cell.Cell, "platform", cell.Platform, "last_platform", stored.Platform)
			cell.Platform = stored.Platform
		}
		copyRetainedValues(cell, stored)
	}
}

// copyRetainedValues gives cell those values of source that it omits, and that an omission leaves unchanged.
func copyRetainedValues(cell, source *umbrav1.CellTelemetry) {
	cell.SafetyPowerWatts, cell.SafetyHeatWatts = cmp.Or(cell.SafetyPowerWatts, source.SafetyPowerWatts), cmp.Or(cell.SafetyHeatWatts, source.SafetyHeatWatts)
	cell.BackplaneBitsPerSecond, cell.TransferHeatWatts = cmp.Or(cell.BackplaneBitsPerSecond, source.BackplaneBitsPerSecond), cmp.Or(cell.TransferHeatWatts, source.TransferHeatWatts)
}

// recordCells stores the cells of a version and the remaining former ones, if that list has changed.
func (h *cellHistory) recordCells(cells []*umbrav1.CellTelemetry) {
	next, isListed := &umbrav1.PublishTelemetryRequest{}, map[string]bool{}
	for _, cell := range cells {
		stored := newStoppedCell(cell)
		copyRetainedValues(stored, cell)
		next.Cells, isListed[cell.Cell] = append(next.Cells, stored), true
	}
	h.fillOmittedValues(next.Cells)
	h.formerCells = slices.DeleteFunc(h.formerCells, func(cell *umbrav1.CellTelemetry) bool { return isListed[cell.Cell] })
	if next.Cells = append(next.Cells, h.formerCells...); proto.Equal(next, h.stored) && !h.isUnwritten {
		return
	}
	h.stored = next
	content, err := protojson.Marshal(next)
	if err == nil {
		err = renameio.WriteFile(h.path, content, 0o600)
	}
	if h.isUnwritten = err != nil; h.isUnwritten {
		slog.Error("the list of published cells cannot be stored", "path", h.path, "error", err)
	}
}
