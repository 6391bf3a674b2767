package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// The keys of the labels that every agent sets by itself.
const (
	// ArchitectureLabel has the name that OCI images use, such as amd64 or arm64.
	ArchitectureLabel = "arch"
	// NetworkLabel is true if the cell's jobs have the host's network, and otherwise false.
	NetworkLabel = "network"
)

// Capabilities is a ledgerpb.Agent or a ledgerpb.CellClass, which may be a nil pointer.
type Capabilities interface {
	GetLabels() []*ledgerpb.Label
	GetDevices() *ledgerpb.Devices
}

// HasRequirements reports whether MeetsRequirements can be false for spec.
func HasRequirements(spec *ledgerpb.Spec) bool {
	return len(spec.Requirements) > 0 || spec.Resources != nil || spec.ImageArchitecture != ""
}

// MeetsRequirements reports whether a cell has the labels, the architecture and the kind of device that spec requires.
func MeetsRequirements(cell Capabilities, spec *ledgerpb.Spec) bool {
	if spec.Resources != nil && spec.Resources.Kind != cell.GetDevices().GetKind() {
		return false
	}
	if spec.ImageArchitecture != "" {
		// The record of an agent has no labels until it has registered with this release.
		if architecture, isKnown := findLabel(cell.GetLabels(), ArchitectureLabel); isKnown && architecture != spec.ImageArchitecture {
			return false
		}
	}
	for _, requirement := range spec.Requirements {
		if value, isFound := findLabel(cell.GetLabels(), requirement.Key); !isFound || value != requirement.Value {
			return false
		}
	}
	return true
}

func findLabel(labels []*ledgerpb.Label, key string) (string, bool) {
	index, isFound := slices.BinarySearchFunc(labels, key, func(label *ledgerpb.Label, key string) int { return cmp.Compare(label.Key, key) })
	if !isFound {
		return "", false
	}
	return labels[index].Value, true
}

// ToLabels returns the entries of values in order of key.
func ToLabels(values map[string]string) (labels []*ledgerpb.Label) {
	if len(values) == 0 {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		labels = append(labels, &ledgerpb.Label{Key: key, Value: values[key]})
	}
	return labels
}

// ToLabelMap is the inverse of ToLabels.
func ToLabelMap(labels []*ledgerpb.Label) map[string]string {
	if len(labels) == 0 {
		return nil
	}
	values := make(map[string]string, len(labels))
	for _, label := range labels {
		values[label.Key] = label.Value
	}
	return values
}

// maxRequirementsBytes bounds what a decision repeats of a spec.
const maxRequirementsBytes = 256

// DescribeRequirements lists what spec requires of a cell.
func DescribeRequirements(spec *ledgerpb.Spec) string {
	var parts []string
	if spec.Resources != nil {
		parts = append(parts, fmt.Sprintf("a device of the kind %q", spec.Resources.Kind))
	}
	if spec.ImageArchitecture != "" {
		parts = append(parts, ArchitectureLabel+"="+spec.ImageArchitecture+" for its image")
	}
	for _, label := range spec.Requirements {
		parts = append(parts, label.Key+"="+label.Value)
	}
	text := strings.Join(parts, " and ")
	if len(text) > maxRequirementsBytes {
		return strings.ToValidUTF8(text[:maxRequirementsBytes], "") + "..."
	}
	return text
}
