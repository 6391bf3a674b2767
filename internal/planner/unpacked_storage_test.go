package planner

import (
	"testing"

	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

func TestStorageOfUnpackedInputsIsNotReservedAgain(t *testing.T) {
	s := newTestShard(t, 1, 1)
	reportUnpackedBytes := func(byteCount int64) {
		s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: "p0-c0", Kind: &pb.Report_Storage{Storage: &pb.StorageReport{UnpackedBytes: byteCount}}}}})
	}
	reportUnpackedBytes(cellStorage / 2)

	s.submit("large", 10, minute, hour, asProgramWithState(cellStorage/3))
	s.expectDecision("large", deferred, "INSUFFICIENT_STORAGE")

	reportUnpackedBytes(0)
	s.advance(5 * second)
	s.expectStatus("large", pb.Status_STATUS_STARTED)
}

func TestUnpackedInputsMayExceedTheFreeStorage(t *testing.T) {
	s := newTestShard(t, 1, 1)
	s.submit("first", 10, minute, hour, asProgramWithState(cellStorage/10))

	s.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: "p0-c0", Kind: &pb.Report_Storage{Storage: &pb.StorageReport{UnpackedBytes: cellStorage}}}}})

	s.submit("second", 10, minute, hour, asProgramWithState(1000))
	s.expectDecision("second", deferred, "INSUFFICIENT_STORAGE")
	s.publish("p0-c0", 1000)
	s.advance(second)
	expectEqual(t, "power of the first job", s.sumPower("first"), 10)
}
