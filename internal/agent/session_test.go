package agent

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
)

func TestBatchesAreBoundedByLengthAndByBytes(t *testing.T) {
	for size, expected := range map[int][]int{1: {maxBatchLength, 1}, maxBatchBytes / 1024: {1024, 1024, 1}} {
		queue := slices.Repeat([]int{size}, maxBatchLength+1)
		var lengths []int
		for len(queue) > 0 {
			lengths = append(lengths, len(takeBatch(&queue, func(item int) int { return item }, wait.NewSignal())))
		}
		if !slices.Equal(lengths, expected) {
			t.Errorf("items of %d bytes: batch lengths = %v, expected %v", size, lengths, expected)
		}
	}
}

func TestFailedDialKeepsTheAddressWhileNoServerAnswers(t *testing.T) {
	const knownAddress = "partner.invalid:1"
	errUnreachable := errors.New("unreachable")
	connection := require.Value(grpc.NewClient("passthrough:///server.invalid", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return nil, errUnreachable })))
	defer connection.Close()
	s := &session{}
	s.connection.Store(connection)
	s.addresses.Store("partner", knownAddress)
	if _, err := s.dialCell(t.Context(), "partner", func(string) (net.Conn, error) { return nil, errUnreachable }); !errors.Is(err, errUnreachable) {
		t.Fatalf("error of the first dial = %v, expected %v", err, errUnreachable)
	}

	_, err := s.dialCell(t.Context(), "partner", func(address string) (net.Conn, error) {
		if address != knownAddress {
			t.Errorf("address = %q, expected %q", address, knownAddress)
		}
		return &net.TCPConn{}, nil
	})

	require.NoError(t, err)
}
