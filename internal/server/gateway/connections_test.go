package gateway

import (
	"errors"
	"net"
	"slices"
	"testing"
	"time"
)

func TestFloodDisplacesOnlyConnectionsOfItsOwnAccount(t *testing.T) {
	const maxCount = 8
	for _, floodingAccount := range []string{"", "flooding"} {
		var table connectionTable
		var quiet []*trackedConn
		for range 3 {
			connection := &trackedConn{}
			table.add(connection, maxCount)
			table.reassign(connection, "quiet")
			quiet = append(quiet, connection)
		}
		for index := range 100 {
			connection := &trackedConn{}
			for _, displaced := range table.add(connection, maxCount) {
				if slices.Contains(quiet, displaced) {
					t.Fatalf("connection %d of the account %q displaced one of another account", index, floodingAccount)
				}
			}
			table.reassign(connection, floodingAccount)
		}
		if table.count != maxCount {
			t.Errorf("the table has %d connections, expected %d", table.count, maxCount)
		}
	}
}

func TestStalledResponseLosesItsConnectionWhenItsAccountNeedsMemory(t *testing.T) {
	g := &Gateway{memory: newMemoryPool()}
	newMeter := func() *CallMeter {
		local, remote := net.Pipe()
		t.Cleanup(func() { remote.Close() })
		return &CallMeter{connection: &trackedConn{orderedConn: orderedConn{Conn: local}, gateway: g}, account: "tenant"}
	}
	stalled, reading := newMeter(), newMeter()
	charge, err := stalled.chargeResponse(sizedMessage(MaxShareBytes), 1)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := reading.chargeResponse(sizedMessage(1), 1); !errors.Is(err, errUnreadResponses) || stalled.connection.isClosed.Load() {
		t.Fatalf("error = %v beside a recent response, expected errUnreadResponses and an open connection", err)
	}
	charge.chargedAt = time.Now().Add(-defaultStalledResponseAge)
	if _, err := reading.chargeResponse(sizedMessage(1), 1); err != nil || !stalled.connection.isClosed.Load() {
		t.Fatalf("error = %v beside a stalled response, expected none and a closed connection", err)
	}
	charge.release()
	if expected := int64(responseOverheadBytes + 1); g.memory.ReadUsage().Held != expected {
		t.Errorf("heldBytes = %d, expected %d", g.memory.ReadUsage().Held, expected)
	}
}

type sizedMessage int

func (m sizedMessage) SizeVT() int { return int(m) }
