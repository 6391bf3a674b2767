package runner

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/kobalt-orbital/umbra/internal/base/textfile"
	"github.com/kobalt-orbital/umbra/internal/history"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// externalFault is one line of Options.ExternalFaultsPath.
type externalFault struct {
	// Action is kill, wipe, pause or isolate. A power loss is a kill.
	Action string `json:"action"`
	// Targets names servers, platforms and cells.
	Targets []string  `json:"targets"`
	Start   time.Time `json:"start"`
	// End is omitted for a fault that outlasts the run.
	End time.Time `json:"end"`
}

// recordExternalFaults adds to the history the faults that were injected from outside, such as on separate machines.
func (r *run) recordExternalFaults() error {
	if r.ExternalFaultsPath == "" {
		return nil
	}
	file, err := os.Open(r.ExternalFaultsPath)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(textfile.NewReader(file))
	decoder.DisallowUnknownFields()
	for number := 1; ; number++ {
		var external externalFault
		err := decoder.Decode(&external)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = r.recordExternalFault(external)
		}
		if err != nil {
			return fmt.Errorf("%s: fault %d: %w", r.ExternalFaultsPath, number, err)
		}
	}
}

func (r *run) recordExternalFault(external externalFault) error {
	isRestart := external.Action == scenario.ActionKill || external.Action == scenario.ActionWipe
	if !isRestart && external.Action != scenario.ActionPause && external.Action != scenario.ActionIsolate || external.Start.IsZero() {
		return fmt.Errorf("action is %q and start is %v, expected kill, wipe, pause or isolate, and a time", external.Action, external.Start)
	}
	record := &history.Fault{Action: external.Action, IsDown: true, IsRestart: isRestart,
		Interval: history.Interval{Start: external.Start.Sub(r.StartTime), End: r.GetTime()}}
	if !external.End.IsZero() {
		record.End = external.End.Sub(r.StartTime)
	}
	for _, target := range external.Targets {
		nodes := r.listCells(target)
		if slices.Contains(slices.Concat(r.shards...), target) {
			nodes = []string{target}
		}
		if len(nodes) == 0 {
			return fmt.Errorf("target %q is no server, platform or cell", target)
		}
		record.Nodes = append(record.Nodes, nodes...)
	}
	r.WriteRecord(history.Record{Fault: record})
	return nil
}
