package ledger

import (
	"slices"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// An acknowledged version has RequiredCopies verified copies on at least
// RequiredPlatforms platforms, or as many as the shard's durable cells allow.
const (
	RequiredCopies    = 3
	RequiredPlatforms = 2
)

// CountRequiredCopies returns the copies and platforms that the durable cells allow for.
func (s *State) CountRequiredCopies() (copyCount, platformCount int) {
	return min(RequiredCopies, s.countEligibleCells()), min(RequiredPlatforms, len(s.durableCellCounts))
}

// countEligibleCells returns how many cells could hold a copy. Cells that are lost or in maintenance
// lower the count only while they are at most half of those in service: more than that
// is an outage, during which a version with few copies must not replace one with
// three. An operator drains a cell that will not return.
func (s *State) countEligibleCells() int {
	if s.durableCellCount >= RequiredCopies {
		return s.durableCellCount
	}
	inServiceCount := 0
	for cell := range s.Cells("") {
		isOutOfService := IsLeavingService(cell.Record) || s.isApplyingCommitted && cell.Record.Draining
		if cell.Record.Agent != nil && !isOutOfService && !cell.Record.Telemetry.GetDegraded() {
			inServiceCount++
			if inServiceCount > 2*s.durableCellCount && inServiceCount >= RequiredCopies {
				break
			}
		}
	}
	if inServiceCount > 2*s.durableCellCount {
		return inServiceCount
	}
	return s.durableCellCount
}

// IsLeavingService reports whether an operator has drained the cell for an indefinite time, as opposed to a maintenance window.
func IsLeavingService(cell *ledgerpb.Cell) bool { return cell.Draining && !cell.DrainsForMaintenance }

// IsCurrent reports whether the replica's cell still has the disk on which it was designated.
func (s *State) IsCurrent(replica *ledgerpb.Replica) bool {
	cell := s.cells.Get(replica.Cell)
	return cell != nil && cell.Record.Incarnation == replica.Incarnation
}

// HasCopy reports whether the replica holds a verified copy on its cell's current disk.
func (s *State) HasCopy(replica *ledgerpb.Replica) bool {
	return replica.GetVerified() && s.IsCurrent(replica)
}

// HasRequiredCopies reports whether the verified replicas make a version of object
// durable. The cell named source, which took the checkpoint, counts even while
// it is evacuating; source may be empty.
func (s *State) HasRequiredCopies(object *ledgerpb.Object, replicas []*ledgerpb.Replica, source string) bool {
	var holders []string
	for _, replica := range replicas {
		if s.HasCopy(replica) {
			holders = append(holders, replica.Cell)
		}
	}
	return s.AreSufficientHoldersOf(object, holders, source)
}

// AreSufficientHolders reports whether copies on the named cells would make a
// version durable. source is as in HasRequiredCopies.
func (s *State) AreSufficientHolders(holders []string, source string) bool {
	copyCount, eligibleCount := 0, s.countEligibleCells()
	var platforms []string
	for _, name := range holders {
		cell := s.cells.Get(name).Record
		if !IsDurable(cell) {
			if name != source {
				continue
			}
			eligibleCount++
		}
		copyCount++
		if !slices.Contains(platforms, cell.Platform) {
			platforms = append(platforms, cell.Platform)
		}
	}
	return copyCount >= max(1, min(RequiredCopies, eligibleCount)) &&
		len(platforms) >= min(RequiredPlatforms, len(s.durableCellCounts))
}

// AreSufficientHoldersOf is AreSufficientHolders for object. One with a home platform needs as many copies as that allows for, and no other platform.
func (s *State) AreSufficientHoldersOf(object *ledgerpb.Object, holders []string, source string) bool {
	if object.GetHomePlatform() == "" {
		return s.AreSufficientHolders(holders, source)
	}
	copyCount := 0
	for _, name := range holders {
		if cell := s.cells.Get(name).Record; IsDurable(cell) && cell.Platform == object.HomePlatform {
			copyCount++
		}
	}
	return copyCount >= max(1, min(RequiredCopies, s.durableCellCounts[object.HomePlatform]))
}

// GetActiveOrigin returns the origin of an artifact if that is one of its active replicas, or "".
func GetActiveOrigin(object *ledgerpb.Object) string {
	if replica := FindReplica(object, object.OriginCell); replica != nil && !replica.Retiring {
		return replica.Cell
	}
	return ""
}
