package evaluator

import (
	"cmp"
	"fmt"

	"github.com/kobalt-orbital/umbra/internal/agent/core"
	"github.com/kobalt-orbital/umbra/internal/agent/peer"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

// uploadRetryDelay is the milliseconds after which a failed upload begins again.
const uploadRetryDelay = 1_000

func (r *run) changeArtifact(key artifactKey, command *ledgerpb.ArtifactCommand) *ledgerpb.Result {
	command.Tenant, command.Name = key.tenant, key.name
	return r.execute(&ledgerpb.Command{Kind: &ledgerpb.Command_Artifact{Artifact: command}})
}

// ingestArtifact begins to upload the event's artifact, unless that is under way.
func (r *run) ingestArtifact(event *scenario.Ingest) {
	key := artifactKey{event.Tenant, event.Artifact}
	if _, isInTransit := r.client.uploads[key]; !isInTransit {
		r.client.uploads[key] = nil
		r.createArtifact(key, event)
	}
}

// createArtifact has the planner choose the artifact's replicas, and sends it to them once they know of that.
func (r *run) createArtifact(key artifactKey, event *scenario.Ingest) {
	if origin := r.cellsByName[event.Cell]; origin != nil && (!origin.isAlive || origin.getLinks().isOutOfContact) {
		r.events.Push(r.now+uploadRetryDelay, func() { r.createArtifact(key, event) })
		return
	}
	create := &ledgerpb.CreateArtifact{SizeBytes: event.SizeBytes, Digest: fmt.Sprint(event.SizeBytes), OriginCell: event.Cell, PlatformOnly: event.PlatformOnly}
	switch result := r.changeArtifact(key, &ledgerpb.ArtifactCommand{Kind: &ledgerpb.ArtifactCommand_Create{Create: create}}); {
	case result.Refusal == ledgerpb.Refusal_REFUSAL_EXHAUSTED:
		r.events.Push(r.now+uploadRetryDelay, func() { r.createArtifact(key, event) })
	case result.Refusal != ledgerpb.Refusal_REFUSAL_NONE:
		r.client.err = cmp.Or(r.client.err, fmt.Errorf("ingest artifact %q at %g s: %s", event.Artifact, event.At, result.Message))
	case result.Object.Content != nil:
		r.endUpload(key)
	default:
		deliveryAt := r.now
		for _, replica := range result.Object.Replicas {
			deliveryAt = max(deliveryAt, r.cellsByName[replica.Cell].deliveryAt)
		}
		r.events.Push(deliveryAt+1, func() { r.sendArtifact(key, event, result.Object) })
	}
}

// sendArtifact passes the artifact along its replicas, and commits it. The hop from the ground to the first takes no time.
func (r *run) sendArtifact(key artifactKey, event *scenario.Ingest, object *ledgerpb.Object) {
	sent := &version{content: &ledgerpb.Content{Sequence: 1, ResultTree: []byte("artifact"), ResultBytes: event.SizeBytes}}
	var pushes []push
	var chain []*cell
	for _, replica := range object.Replicas {
		if receiver := r.cellsByName[replica.Cell]; receiver.isAlive && !replica.Retiring {
			if token := receiver.core.BeginPush(object.Id, ""); token != 0 {
				pushes, chain = append(pushes, push{receiver, receiver.core, &ledgerpb.Receipt{Cell: replica.Cell, Grant: token}}), append(chain, receiver)
				receiver.advance()
			}
		}
	}
	r.network.sendBytes(chain, event.SizeBytes, func(isComplete bool) {
		commit := &ledgerpb.CommitArtifact{Content: sent.content, Receipts: endPushes(pushes, object.Id, sent, isComplete)}
		if r.changeArtifact(key, &ledgerpb.ArtifactCommand{Kind: &ledgerpb.ArtifactCommand_Commit{Commit: commit}}).Refusal == ledgerpb.Refusal_REFUSAL_NONE {
			r.endUpload(key)
		} else {
			r.events.Push(r.now+uploadRetryDelay, func() { r.createArtifact(key, event) })
		}
	})
}

// endUpload sends the submissions that have waited for the artifact.
func (r *run) endUpload(key artifactKey) {
	waiting := r.client.uploads[key]
	delete(r.client.uploads, key)
	for _, submit := range waiting {
		r.submitTask(submit)
	}
}

// sendBytes passes byteCount along chain with the priority of a fetch, and then calls end. It returns nil if the chain has no hop.
func (n *network) sendBytes(chain []*cell, byteCount int64, end func(isComplete bool)) *flow {
	if len(chain) < 2 {
		n.run.events.Push(n.run.now, func() { end(true) })
		return nil
	}
	hopBytes := make([]int64, len(chain)-1)
	for index := range hopBytes {
		hopBytes[index] = byteCount
	}
	f := &flow{cells: chain, priority: peer.ComputePriority(core.PurposeFetch, 0), purpose: core.PurposeFetch, end: end}
	n.startFlow(f, hopBytes)
	return f
}
