package shard

import "sync"

// heartbeatQueue holds the sessions that have sent an empty request. Those are most of the messages of
// a fleet with one connection a cell, and can wait for the next Step instead of waking the core for each.
type heartbeatQueue struct {
	mutex    sync.Mutex
	sessions []*Session
}

func (q *heartbeatQueue) add(session *Session) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !session.isHeartbeatQueued {
		session.isHeartbeatQueued = true
		q.sessions = append(q.sessions, session)
	}
}

// takeAll returns the queued sessions. It keeps spare, the result of the previous call, for the next ones.
func (q *heartbeatQueue) takeAll(spare []*Session) []*Session {
	clear(spare)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	sessions := q.sessions
	q.sessions = spare[:0]
	for _, session := range sessions {
		session.isHeartbeatQueued = false
	}
	return sessions
}
