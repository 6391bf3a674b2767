package simulator

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/scenario"
)

type controlService struct {
	umbrav1.UnimplementedSimulatorServiceServer
	simulator *Simulator
}

func (c controlService) InjectLimit(ctx context.Context, request *umbrav1.InjectLimitRequest) (*umbrav1.InjectLimitResponse, error) {
	s := c.simulator
	startTime := time.Now().Add(request.Notice.AsDuration())
	if request.StartTime != nil {
		startTime = request.StartTime.AsTime()
	}
	err := s.inject(ctx, func() journalRecord {
		return journalRecord{Limit: &scenario.Limit{
			Header: scenario.Header{At: startTime.Sub(s.startTime).Seconds()}, Targets: request.Targets,
			PowerFactor: request.PowerFactor, HeatFactor: request.HeatFactor,
			ForecastPowerFactor: request.ForecastPowerFactor, ForecastHeatFactor: request.ForecastHeatFactor,
			RampSeconds: request.Ramp.AsDuration().Seconds(), NoticeSeconds: request.Notice.AsDuration().Seconds(),
		}}
	})
	if err != nil {
		return nil, err
	}
	return &umbrav1.InjectLimitResponse{StartTime: timestamppb.New(startTime), CellCount: int32(len(s.listTargetCells(request.Targets)))}, nil
}

func (c controlService) InjectHealth(ctx context.Context, request *umbrav1.InjectHealthRequest) (*umbrav1.InjectHealthResponse, error) {
	err := c.simulator.inject(ctx, func() journalRecord { return journalRecord{Cell: request.Cell, IsDegraded: request.Degraded} })
	return &umbrav1.InjectHealthResponse{}, err
}

func (c controlService) ResetModels(ctx context.Context, request *umbrav1.ResetModelsRequest) (*umbrav1.ResetModelsResponse, error) {
	s := c.simulator
	if err := s.config.AuthorizeOperator(ctx); err != nil {
		return nil, err
	}
	startTime := time.Now()
	if request.StartTime != nil {
		startTime = request.StartTime.AsTime()
	}
	if time.Since(startTime).Abs() > 24*time.Hour {
		return nil, status.Errorf(codes.InvalidArgument, "start_time is %v, expected a time within a day of now", startTime)
	}
	model, err := scenario.NewLimitModel(s.config.Fleet)
	if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	if err := s.journal.rewrite(journalHeader{Version: journalVersion, Incarnation: s.incarnation, StartTime: startTime}, nil); err != nil {
		return nil, status.Error(codes.Internal, err.Error())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.resetModels(model, startTime)
	s.advance(time.Now())
	return &umbrav1.ResetModelsResponse{}, nil
}

// inject applies a change and then journals it, so that the disk does not delay its effect.
func (s *Simulator) inject(ctx context.Context, newRecord func() journalRecord) error {
	if err := s.config.AuthorizeOperator(ctx); err != nil {
		return err
	}
	s.journalMutex.Lock()
	defer s.journalMutex.Unlock()
	s.mutex.Lock()
	record := newRecord()
	err := s.applyRecord(record)
	s.advance(time.Now())
	s.mutex.Unlock()
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if err := s.journal.append(record); err != nil {
		return status.Errorf(codes.Internal, "the change is in effect, but will not survive a restart: %v", err)
	}
	return nil
}

func (s *Simulator) applyRecord(record journalRecord) error {
	if record.Link != nil {
		return s.links.Add(record.Link)
	}
	if record.Limit == nil {
		cellIndex, err := s.config.Fleet.ParseCellName(record.Cell)
		if err == nil {
			s.cells[cellIndex].isDegraded = record.IsDegraded
			s.invalidateForecast(cellIndex)
			if session := s.cells[cellIndex].session; session != nil {
				session.queueReading(cellIndex, time.Now())
			}
		}
		return err
	}
	if err := s.model.Add(record.Limit); err != nil {
		return err
	}
	// The change stays secret until its notice time.
	noticeTime := record.Limit.GetNoticeTime()
	for cellIndex := range s.listTargetCells(record.Limit.Targets) {
		forecastTime := min(s.cells[cellIndex].forecastTime, noticeTime)
		s.invalidateForecast(cellIndex)
		s.cells[cellIndex].forecastTime = forecastTime
	}
	return nil
}

// listTargetCells returns the set of cell indexes that validated targets cover.
func (s *Simulator) listTargetCells(targets []string) map[int]struct{} {
	cellIndexes := map[int]struct{}{}
	for _, target := range targets {
		firstCell, endCell, _ := s.config.Fleet.ParseTarget(target)
		for cellIndex := firstCell; cellIndex < endCell; cellIndex++ {
			cellIndexes[cellIndex] = struct{}{}
		}
	}
	return cellIndexes
}
