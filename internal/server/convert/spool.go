package convert

import (
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// DescribeStagedFiles says why the cell may have the only copy of an ingested file, or returns "".
// A drained cell must confirm that it has none, unless it is lost.
func DescribeStagedFiles(cell *ledgerpb.Cell) string {
	switch spool := cell.Agent.GetSpool(); {
	case spool.GetFileCount() > 0:
		return fmt.Sprintf("%d files in cells/%s/ingest on the cell's disk are not artifacts yet; a refused one has the reason beside it", spool.FileCount, cell.Name)
	case cell.Draining && cell.Agent != nil && !spool.GetFollowsDrain() && cell.Liveness != ledgerpb.Liveness_LIVENESS_LOST:
		return "the cell's agent has yet to report whether it has ingested files that are not artifacts yet"
	}
	return ""
}
