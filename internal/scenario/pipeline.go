package scenario

import (
	"errors"
	"fmt"
	"slices"
)

// Input is the result of an earlier task of the group, which implies a dependency, or the artifact of an earlier Ingest.
type Input struct {
	Task     string `json:"task,omitempty"`
	Artifact string `json:"artifact,omitempty"`
}

// Ingest creates an artifact of a tenant.
type Ingest struct {
	Header
	Tenant    string `json:"tenant"`
	Artifact  string `json:"artifact"`
	SizeBytes int64  `json:"size_bytes"`
	// Cell is where the data originates. It is empty for an upload from the ground.
	Cell string `json:"cell,omitempty"`
	// PlatformOnly keeps every copy on the platform of Cell.
	PlatformOnly bool `json:"platform_only,omitempty"`
}

func (*Ingest) getType() string { return "ingest" }

func (i *Ingest) validate(fleet *Fleet) error {
	err := errors.Join(checkPresent("tenant", i.Tenant), checkPresent("artifact", i.Artifact), checkPositive("size_bytes", float64(i.SizeBytes), 1e15))
	if i.Cell != "" || i.PlatformOnly {
		err = errors.Join(err, checkCell("cell", i.Cell, fleet))
	}
	return err
}

// ListDependencies returns the request IDs that DependsOn and Inputs name. It may list one twice.
func (s *Submit) ListDependencies() []string {
	requestIDs := slices.Clip(s.DependsOn)
	for _, input := range s.Inputs {
		if input.Task != "" {
			requestIDs = append(requestIDs, input.Task)
		}
	}
	return requestIDs
}

func (s *Submit) validateData() error {
	for _, input := range s.Inputs {
		if (input.Task == "") == (input.Artifact == "") {
			return fmt.Errorf("inputs has an entry with task=%q and artifact=%q, expected exactly one of them", input.Task, input.Artifact)
		}
	}
	switch {
	case s.Group == "" && len(s.ListDependencies()) > 0:
		return errors.New("depends_on, and inputs that name a task, require group")
	case len(s.Inputs) > 0 && s.StateBytes == 0:
		return errors.New("inputs require a positive state_bytes")
	case s.OutputBytes < 0 || s.OutputBytes > max(0, s.StateBytes):
		return fmt.Errorf("output_bytes is %d, expected 0 to state_bytes=%d", s.OutputBytes, s.StateBytes)
	}
	return nil
}
