package agent

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
	"github.com/kobalt-orbital/umbra/internal/agent/spool"
	"github.com/kobalt-orbital/umbra/internal/base/wait"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
)

const (
	// A spool is read every spoolPollInterval, or less often in a process with many cells.
	spoolPollInterval        = 250 * time.Millisecond
	spoolPollIntervalPerCell = 10 * time.Millisecond
	// maxConcurrentIngests bounds the attempts of one process.
	maxConcurrentIngests = 8
	ingestRetryDelay     = time.Second
	// A refusal may end, as when a tenant deletes an artifact to free its quota or the name.
	refusalRetryDelay = time.Minute
	// groundPartBytes is small, since such a part shares the connection of the heartbeats.
	groundPartBytes = 32 << 10
)

// runIngests turns the entries of the cells' spools into artifacts, until the process ends.
func (a *agent) runIngests() {
	var attempts sync.Map
	slots := make(chan struct{}, maxConcurrentIngests)
	for a.ctx.Err() == nil {
		for _, c := range a.cells {
			for _, entry := range c.scanSpool() {
				if _, isInProgress := attempts.LoadOrStore(entry, true); !isInProgress {
					a.goroutines.Go(func() {
						defer attempts.Delete(entry)
						c.attemptIngest(entry, slots)
					})
				}
			}
		}
		wait.Sleep(a.ctx, max(spoolPollInterval, time.Duration(len(a.cells))*spoolPollIntervalPerCell))
	}
}

// scanSpool returns the entries of the cell's spool, and has their number reported.
func (c *cell) scanSpool() []spool.Entry {
	c.mutex.Lock()
	isDraining := c.core.IsDraining()
	c.mutex.Unlock()
	entries, err := spool.ListEntries(c.agent.DataDirectory, c.name)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		c.agent.Logger.Debug("reading the spool failed", "cell", c.name, "error", err)
		return entries
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.core.RecordSpool(c.agent.getTime(), len(entries), isDraining)
	return entries
}

// attemptIngest removes entry once its artifact is complete, or records a refusal. After any other error it returns when the next attempt is due.
func (c *cell) attemptIngest(entry spool.Entry, slots chan struct{}) {
	if entry.WasRefusedSince(time.Now().Add(-refusalRetryDelay)) {
		return
	}
	slots <- struct{}{}
	request, err := entry.ReadRequest()
	if err == nil {
		err = c.ingestEntry(c.agent.ctx, entry, request)
	}
	<-slots
	switch status.Code(err) {
	case codes.OK:
		err = entry.Remove(request.IngestID)
	case codes.InvalidArgument, codes.AlreadyExists, codes.FailedPrecondition, codes.Unauthenticated, codes.PermissionDenied:
		c.agent.Logger.Error("an ingested file was refused, and stays in the spool", "path", entry.GetContentPath(), "error", err)
		err = entry.RecordRefusal(errors.New(status.Convert(err).Message()))
	}
	if err != nil {
		c.agent.Logger.Debug("an ingest will be repeated", "entry", entry, "error", err)
		wait.Sleep(c.agent.ctx, ingestRetryDelay)
	}
}

// ingestEntry returns nil once the artifact of entry has its copies.
func (c *cell) ingestEntry(ctx context.Context, entry spool.Entry, request *spool.Request) error {
	s, err := c.getDialedSession()
	if err != nil {
		return err
	}
	ctx = metadata.AppendToOutgoingContext(ctx, spool.IngestIDHeader, request.IngestID)
	service, token := umbrav1.NewArtifactServiceClient(s.connection.Load()), client.NewTokenOption(request.Token)
	created, err := service.CreateArtifact(ctx, &umbrav1.CreateArtifactRequest{
		Tenant: request.Tenant, Name: request.Name, SizeBytes: request.SizeBytes, Sha256: request.SHA256, IsDirectory: request.IsDirectory, Labels: request.Labels,
		OriginCell: c.name, PlatformOnly: request.PlatformOnly,
	}, token)
	if err != nil || created.Artifact.Complete {
		return err
	}
	isOrigin := created.Artifact.OriginCell == c.name
	if isOrigin {
		if err := c.storeEntry(ctx, entry, request); err != nil {
			return err
		}
	}
	return finishUpload(ctx, service, token, entry, request, isOrigin)
}

// storeEntry makes the content of entry this cell's copy of its artifact.
func (c *cell) storeEntry(ctx context.Context, entry spool.Entry, request *spool.Request) error {
	waitCtx, cancel := context.WithTimeout(ctx, scheduleTimeout+time.Duration(c.agent.linkAllowance.Load()))
	defer cancel()
	var id uint64
	if err := c.waitUntil(waitCtx, func() bool {
		id = c.core.FindArtifactID(request.Tenant, request.Name, request.SHA256)
		return c.hasLease && c.core.BeginPush(id, "") != 0
	}); err != nil {
		return fmt.Errorf("the schedule of cell %s lacks artifact %q, or the cell has no current reading: %w", c.name, request.Name, err)
	}
	defer c.applyInput(func(int64) { c.core.EndPush(id) })
	defer c.agent.BeginWork(request.SizeBytes)()
	digest, _ := hex.DecodeString(request.SHA256) // The server has accepted it.
	err := c.store.ImportArtifact(ctx, checkpoint.ObjectID(id), entry.GetContentPath(), digest)
	if errors.Is(err, checkpoint.ErrConflict) {
		return status.Errorf(codes.InvalidArgument, "the file was damaged in the spool: %v", err)
	}
	return err
}

// finishUpload has a server replicate and commit the artifact. Unless this cell isOrigin, and so holds it already, the content goes through that server.
func finishUpload(ctx context.Context, service umbrav1.ArtifactServiceClient, token grpc.CallOption, entry spool.Entry, request *spool.Request, isOrigin bool) error {
	file, err := os.Open(entry.GetContentPath())
	if err != nil {
		return err
	}
	defer file.Close()
	part := &umbrav1.UploadArtifactRequest{Tenant: request.Tenant, Name: request.Name}
	for {
		response, err := service.UploadArtifact(ctx, part, token)
		switch {
		case err != nil:
			return err
		case response.Artifact.Sha256 != request.SHA256:
			return fmt.Errorf("artifact %q was replaced by other content", request.Name)
		case response.Artifact.Complete:
			return nil
		case isOrigin && response.NextOffset < request.SizeBytes:
			return fmt.Errorf("the server did not reach the copy of artifact %q on this cell", request.Name)
		}
		part.Offset = response.NextOffset
		if part.Data, err = io.ReadAll(io.NewSectionReader(file, part.Offset, groundPartBytes)); err != nil {
			return err
		}
	}
}
