package simulator

import (
	"context"
	"crypto/rand"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/hardware"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

type hardwareService struct {
	umbrav1.UnimplementedHardwareServiceServer
	simulator *Simulator
}

// session is one Sense stream. Simulator.mutex guards it. A cell stays with one
// process until its stream ends, and only a later stream of that process takes it over.
type session struct {
	bootID          uint64
	cellIndexByName map[string]int
	changedCells    map[int]struct{}
	changed         wait.Signal
	// backplaneKey authenticates the session's cells to the proxy.
	backplaneKey []byte
	// isGround is set for the stream of ground cells. Only its handler uses it.
	isGround bool
	// requestTime is when the last request was applied. unconfirmedSince is the time of the first change of a reading
	// since the last confirmation, and unansweredSince that of the first one that the last request may precede. Both may be zero.
	requestTime, unconfirmedSince, unansweredSince time.Time
}

func (s *session) queueReading(cellIndex int, changeTime time.Time) {
	s.changedCells[cellIndex] = struct{}{}
	s.unconfirmedSince, s.unansweredSince = getEarlierTime(s.unconfirmedSince, changeTime), getEarlierTime(s.unansweredSince, changeTime)
	s.changed.Notify()
}

// getDrawExpiry returns until when the reported draws can hold. An agent runs jobs for at most hardware.ReadingValidity
// after a request, and for no longer than that without a reading that has changed.
func (s *session) getDrawExpiry() time.Time {
	return getEarlierTime(s.unansweredSince, s.requestTime).Add(hardware.ReadingValidity)
}

// getEarlierTime returns the earlier of optional and other, or other if optional is zero.
func getEarlierTime(optional, other time.Time) time.Time {
	if optional.IsZero() || other.Before(optional) {
		return other
	}
	return optional
}

func (h hardwareService) Sense(stream grpc.BidiStreamingServer[umbrav1.SenseRequest, umbrav1.SenseResponse]) error {
	s := h.simulator
	session := &session{cellIndexByName: map[string]int{}, changedCells: map[int]struct{}{}, changed: wait.NewSignal(), backplaneKey: []byte(rand.Text())}
	defer s.closeSession(session)
	requests, receiveError := hardware.ReceiveRequests(stream)
	// The jobs of an unresponsive agent are suspended by then, so another process may attach its cells.
	timeout := time.NewTimer(hardware.ReadingValidity)
	defer timeout.Stop()
	response := &umbrav1.SenseResponse{BackplaneAddress: s.config.BackplaneAddress, BackplaneKey: session.backplaneKey}
	if s.config.HasDirectTransfers {
		response = &umbrav1.SenseResponse{}
	}
	for ; ; response = (&umbrav1.SenseResponse{ConfirmedNumber: response.ConfirmedNumber}) {
		select {
		case err := <-receiveError:
			return err
		case <-timeout.C:
			return status.Errorf(codes.DeadlineExceeded, "no request arrived for %v", hardware.ReadingValidity)
		case request := <-requests:
			timeout.Reset(hardware.ReadingValidity)
			if err := s.applySenseRequest(stream.Context(), session, request); err != nil {
				return err
			}
			response.ConfirmedNumber, response.ExcessReceivedBytes = request.Number, s.findExcessReceptions(session, request.Draws)
		case <-session.changed:
		}
		response.Readings = s.takeReadings(session)
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (s *Simulator) takeReadings(session *session) []*umbrav1.CellReading {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	fleet := &s.config.Fleet
	readings := make([]*umbrav1.CellReading, 0, len(session.changedCells))
	for cellIndex := range session.changedCells {
		cell := &s.cells[cellIndex]
		readings = append(readings, &umbrav1.CellReading{
			Cell: cell.name, PowerLimitMilliwatts: cell.limits.PowerMilliwatts, HeatLimitMilliwatts: cell.limits.HeatMilliwatts,
			SafetyPowerMilliwatts: scenario.ToMilliwatts(fleet.SafetyPowerWatts), SafetyHeatMilliwatts: scenario.ToMilliwatts(fleet.SafetyHeatWatts),
			BackplaneBitsPerSecond: int64(fleet.BackplaneBitsPerSecond), TransferHeatMilliwatts: scenario.ToMilliwatts(fleet.TransferHeatWatts),
			CorePowerMilliwatts: s.getCoreMilliwatts(), SafetyShareIncludesAgent: true, Degraded: cell.isDegraded,
		})
	}
	clear(session.changedCells)
	return readings
}

func (s *Simulator) applySenseRequest(ctx context.Context, session *session, request *umbrav1.SenseRequest) error {
	for _, attachment := range request.Attachments {
		if err := s.config.AuthorizeCell(ctx, attachment.Cell); err != nil {
			return err
		}
	}
	s.removeGroundCells(session, request)
	attachedIndexes := make([]int, len(request.Attachments))
	for i, attachment := range request.Attachments {
		var err error
		if attachedIndexes[i], err = s.config.Fleet.ParseCellName(attachment.Cell); err != nil {
			return status.Errorf(codes.InvalidArgument, "attachments[%d].cell: %v", i, err)
		}
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	// A confirmation declares the readings current, so the model must not lag behind it.
	s.advance(now)
	hasExpired := !now.Before(session.getDrawExpiry())
	if hasExpired {
		for _, cellIndex := range session.cellIndexByName {
			s.catchUpCell(cellIndex, now)
		}
	}
	// The agent has sent request after it applied the readings of the last confirmation. The next one has all later changes.
	session.requestTime, session.unansweredSince, session.unconfirmedSince = now, session.unconfirmedSince, time.Time{}
	for _, cellIndex := range attachedIndexes {
		if cell := &s.cells[cellIndex]; cell.session != nil && cell.session.bootID != request.BootId {
			return status.Errorf(codes.AlreadyExists, "cell %q is attached to another agent, at %s", cell.name, cell.transferAddress)
		}
	}
	if len(attachedIndexes) > 0 {
		session.bootID = request.BootId
	}
	for i, cellIndex := range attachedIndexes {
		session.cellIndexByName[s.cells[cellIndex].name] = cellIndex
		session.changedCells[cellIndex] = struct{}{}
		s.cells[cellIndex].transferAddress, s.cells[cellIndex].backplaneKey = request.Attachments[i].TransferAddress, session.backplaneKey
		s.setSession(cellIndex, session, now)
	}
	for _, draw := range request.Draws {
		cellIndex, ok := session.cellIndexByName[draw.Cell]
		if !ok {
			return status.Errorf(codes.InvalidArgument, "draws: cell %q is not attached to this stream", draw.Cell)
		}
		cell := s.catchUpCell(cellIndex, now)
		if cell.session == session {
			cell.maxReceivedBytes = draw.MaxReceivedBytes
		}
		powerMilliwatts, heatMilliwatts := s.meterJobs(draw)
		borrowed := s.meterBorrowedPower(draw)
		if cell.session == session && (cell.jobPowerMilliwatts != powerMilliwatts || cell.jobHeatMilliwatts != heatMilliwatts || cell.borrowedMilliwatts != borrowed) {
			cell.jobPowerMilliwatts, cell.jobHeatMilliwatts, cell.borrowedMilliwatts = powerMilliwatts, heatMilliwatts, borrowed
			cell.transferHeatMilliwatts = s.measureTransferHeat(cellIndex, now) // The meter's tick may be overdue.
			s.recordSample(cell, now)
		}
	}
	if hasExpired {
		s.renewDraws(session, now)
	}
	for i, event := range request.JobEvents {
		cellIndex, ok := session.cellIndexByName[event.Cell]
		if !ok {
			return status.Errorf(codes.InvalidArgument, "job_events: cell %q is not attached to this stream", event.Cell)
		}
		cell, number := &s.cells[cellIndex], request.JobEventOffset+uint64(i)+1
		if cell.lastEventBootID != request.BootId || cell.lastEventNumber < number {
			cell.lastEventBootID, cell.lastEventNumber = request.BootId, number
			s.broadcast(func(o *observer) { o.addJobEvent(event) })
		}
	}
	return nil
}

func (s *Simulator) closeSession(session *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for _, cellIndex := range session.cellIndexByName {
		if s.cells[cellIndex].session == session {
			s.setSession(cellIndex, nil, now)
		}
	}
}

func (s *Simulator) setSession(cellIndex int, session *session, now time.Time) {
	cell := s.catchUpCell(cellIndex, now)
	if cell.session != session {
		cell.jobPowerMilliwatts, cell.jobHeatMilliwatts, cell.borrowedMilliwatts, cell.isDrawExpired = 0, 0, 0, false
	}
	cell.session = session
	s.recordSample(cell, now)
}
