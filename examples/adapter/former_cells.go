package main

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// cellHistory stores the published cells, so that the next process knows the platform of one that its file omits.
type cellHistory struct {
	path   string
	stored *umbrav1.PublishTelemetryRequest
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

// recordCells stores the cells of a version and the remaining former ones, if that list has changed.
func (h *cellHistory) recordCells(cells []*umbrav1.CellTelemetry) {
	next, isListed := &umbrav1.PublishTelemetryRequest{}, map[string]bool{}
	for _, cell := range cells {
		next.Cells, isListed[cell.Cell] = append(next.Cells, newStoppedCell(cell)), true
	}
	h.formerCells = slices.DeleteFunc(h.formerCells, func(cell *umbrav1.CellTelemetry) bool { return isListed[cell.Cell] })
	if next.Cells = append(next.Cells, h.formerCells...); proto.Equal(next, h.stored) {
		return
	}
	content, err := protojson.Marshal(next)
	if err == nil {
		err = renameio.WriteFile(h.path, content, 0o600)
	}
	if err != nil {
		slog.Error("the list of published cells cannot be stored", "path", h.path, "error", err)
		return
	}
	h.stored = next
}
