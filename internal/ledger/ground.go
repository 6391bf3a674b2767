package ledger

import "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"

// IsGround reports whether the cell, which may be nil, is on the ground. Such a cell stores copies, and has no power for jobs.
func IsGround(cell *ledgerpb.Cell) bool { return cell.GetAgent().GetIsGround() }
