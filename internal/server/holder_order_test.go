package server

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/kobalt-orbital/umbra/internal/agent/agentpb"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/server/shardclient"
	"github.com/kobalt-orbital/umbra/internal/shard/shardpb"
)

// newObjectDuringUpgrade returns an object with two holders of an earlier release on p0, and one that is upgraded on p1.
func newObjectDuringUpgrade() *storedObject {
	object := &storedObject{&ledgerpb.Object{Content: &ledgerpb.Content{ResultTree: []byte("result")}}, map[string]*ledgerpb.Cell{}}
	for name, platform := range map[string]string{"earlier-0": "p0", "earlier-1": "p0", "upgraded": "p1"} {
		object.Replicas = append(object.Replicas, &ledgerpb.Replica{Cell: name, Verified: true})
		object.cells[name] = &ledgerpb.Cell{Platform: platform, Agent: &ledgerpb.Agent{Address: name, ConfirmsStops: name == "upgraded"}}
	}
	return object
}

func TestListOfDirectoriesAsksAnUpgradedHolderFirst(t *testing.T) {
	for range 30 { // The order of the holders is otherwise random.
		var addresses []string
		relay := &dataRelay{directoryCache: &directoryCache{dial: func(_ context.Context, _, address string) (net.Conn, error) {
			addresses = append(addresses, address)
			return nil, errors.New("connection refused")
		}}}

		_, err := relay.openTree(t.Context(), treeRequest{checkpoint.ResultTree, true}, func() (*storedObject, error) { return newObjectDuringUpgrade(), nil })

		if err == nil || len(addresses) != 3 || addresses[0] != "upgraded" {
			t.Fatalf("dialed %v with error %v, expected every holder, and the upgraded one first", addresses, err)
		}
	}
}

func TestOnlyATaskInputPrefersAnUpgradedHolderToANearOne(t *testing.T) {
	for _, input := range []*ledgerpb.Input{{Task: "producer"}, {Artifact: "scene"}} {
		if holders := newObjectDuringUpgrade().listInputHolders("p0", input); (holders[0].Name == "upgraded") != (input.Task != "") {
			t.Errorf("holders of %v = %v, expected the upgraded one first only for a task's outputs", input, holders)
		}
	}
}

// objectTransport answers the queries of locateInput from one object.
type objectTransport struct {
	shardclient.Transport
	object *storedObject
}

func (o objectTransport) Query(_ context.Context, _ uint32, query *shardpb.Query) (*shardpb.QueryResult, error) {
	if name := query.GetCellRecord(); name != "" {
		record := &ledgerpb.Cell{Agent: &ledgerpb.Agent{ConfirmsStops: strings.HasPrefix(name, "upgraded")}}
		return &shardpb.QueryResult{Cells: []*shardpb.CellSummary{{Record: record}}}, nil
	}
	result := &shardpb.QueryResult{Objects: []*ledgerpb.Object{o.object.Object}}
	for name, cell := range o.object.cells {
		cell.Name, cell.Agent.ProtocolVersion = name, ledger.AgentProtocol
		result.Cells = append(result.Cells, &shardpb.CellSummary{Record: cell})
	}
	return result, nil
}

func TestTaskInputGetsARelayAndOnlyUpgradedCachesDuringAnUpgrade(t *testing.T) {
	shards := shardclient.Client{Transport: objectTransport{object: newObjectDuringUpgrade()}}
	service := &inputService{dataRelay: &dataRelay{directoryCache: &directoryCache{shards: shards}}}
	var source *agentpb.InputSource

	for _, cell := range []string{"earlier-consumer", "upgraded-first", "upgraded-second"} {
		request := &agentpb.LocateInputsRequest{Cell: cell, Platform: "p2", Task: &ledgerpb.TaskKey{}}
		source = require.Value(service.locateInput(t.Context(), request, &ledgerpb.Task{}, 0, &ledgerpb.Input{Task: "producer", SizeBytes: minTrackedBytes}, 0))
	}

	if len(source.Caches) != 1 || source.Caches[0].Cell != "upgraded-first" || source.OutputRelay == nil {
		t.Errorf("source = %v, expected a relay, and only the cache of upgraded-first", source)
	}
}
