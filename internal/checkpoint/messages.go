package checkpoint

import (
	"errors"
	"fmt"

	pb "github.com/kobalt-orbital/umbra/internal/checkpoint/checkpointpb"
)

func encodeChain(chain []Peer) []*pb.Peer {
	encoded := make([]*pb.Peer, len(chain))
	for index, peer := range chain {
		encoded[index] = &pb.Peer{Name: peer.Name, Address: peer.Address}
	}
	return encoded
}

func decodeChain(encoded []*pb.Peer) []Peer {
	chain := make([]Peer, len(encoded))
	for index, peer := range encoded {
		chain[index] = Peer{peer.Name, peer.Address}
	}
	return chain
}

func appendEncodedReceipts(encoded []*pb.Receipt, receipts []Receipt) []*pb.Receipt {
	for _, receipt := range receipts {
		encoded = append(encoded, &pb.Receipt{
			Grant: receipt.Grant, BytesReceived: receipt.BytesReceived, Failure: encodeFailure(receipt.Err),
		})
	}
	return encoded
}

// decodeReceipts returns the receipts that the first peer of chain has reported.
func (s *stream) decodeReceipts(chain []Peer, encoded []*pb.Receipt) ([]Receipt, error) {
	if len(encoded) != len(chain) {
		return nil, s.newProtocolError("%d receipts, expected %d", len(encoded), len(chain))
	}
	receipts := make([]Receipt, len(chain))
	for index, receipt := range encoded {
		receipts[index] = Receipt{
			Peer: chain[index].Name, Grant: receipt.Grant,
			BytesReceived: receipt.BytesReceived, Err: decodeFailure(s.peerName, receipt.Failure),
		}
	}
	return receipts, nil
}

func listFailureSentinels() map[pb.FailureCode]error {
	return map[pb.FailureCode]error{
		pb.FailureCode_FAILURE_CODE_NOT_FOUND:    ErrNotFound,
		pb.FailureCode_FAILURE_CODE_CORRUPT:      ErrCorrupt,
		pb.FailureCode_FAILURE_CODE_DISK_FULL:    ErrDiskFull,
		pb.FailureCode_FAILURE_CODE_TOO_LARGE:    ErrTooLarge,
		pb.FailureCode_FAILURE_CODE_CONFLICT:     ErrConflict,
		pb.FailureCode_FAILURE_CODE_UNAUTHORIZED: ErrUnauthorized,
		pb.FailureCode_FAILURE_CODE_UNREACHABLE:  ErrUnreachable,
		pb.FailureCode_FAILURE_CODE_CONGESTED:    ErrCongested,
	}
}

func encodeFailure(err error) *pb.Failure {
	if err == nil {
		return nil
	}
	failure := &pb.Failure{Message: []byte(err.Error())}
	for code, sentinel := range listFailureSentinels() {
		if errors.Is(err, sentinel) {
			failure.Code = max(failure.Code, code)
		}
	}
	return failure
}

func decodeFailure(peerName string, failure *pb.Failure) error {
	if failure == nil {
		return nil
	}
	return &remoteError{fmt.Sprintf("%s: %s", peerName, failure.Message), listFailureSentinels()[failure.Code]}
}

// remoteError is an error that a peer has reported.
type remoteError struct {
	message  string
	sentinel error
}

func (e *remoteError) Error() string { return e.message }
func (e *remoteError) Unwrap() error { return e.sentinel }
