package simulator

import (
	"slices"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

// removeGroundCells passes the events of ground cells to the observers, and removes those cells from request, since no model has them.
// A process with a ground cell has no other kind, and an event that it repeats is passed on again.
func (s *Simulator) removeGroundCells(session *session, request *umbrav1.SenseRequest) {
	session.isGround = session.isGround || slices.ContainsFunc(request.Attachments, func(attachment *umbrav1.CellAttachment) bool {
		return s.config.Fleet.IsGroundCell(attachment.Cell)
	})
	if !session.isGround {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, event := range request.JobEvents {
		if s.config.Fleet.IsGroundCell(event.Cell) {
			s.broadcast(func(o *observer) { o.addJobEvent(event) })
		}
	}
	request.Attachments, request.Draws, request.JobEvents = nil, nil, nil
}
