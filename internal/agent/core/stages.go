package core

import (
	"github.com/kobalt-orbital/umbra/internal/ledger"
	"github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

// findProducerResults returns, by task id, the stored results from which a dispatched stage starts; see ledger.GetProducers.
// A job without data has a nil one. It returns false unless each of those instances has succeeded on this cell.
func (c *Cell) findProducerResults(j *job) (results map[uint64]*ledgerpb.Content, isReady bool) {
	for _, listed := range ledger.GetProducers(j.task) {
		producer := c.findJob(listed.TaskId)
		if producer == nil || producer.phase != phaseExited || producer.epoch != listed.Epoch || !producer.holdsSuccess() || !producer.commit.isCaptured {
			return nil, false
		}
		if results == nil {
			results = map[uint64]*ledgerpb.Content{}
		}
		results[listed.TaskId] = producer.commit.content
	}
	return results, true
}

func (c *Cell) haveProducersSucceeded(j *job) bool {
	_, isReady := c.findProducerResults(j)
	return isReady
}

// wakeStages wakes the jobs that wait for the result of producer. They have higher ids, so an Advance in progress reaches them.
func (c *Cell) wakeStages(producer *job) {
	if ledger.GetDispatch(producer.task) == nil {
		return
	}
	for _, j := range c.jobs.all {
		if ledger.AwaitsProducer(j.task, producer.id) {
			c.wakeJob(j.id)
		}
	}
}
