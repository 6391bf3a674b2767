package gvisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Control is the path of a running engine's SocketPath.
//
// The subcommands of runsc use the same calls. Starting one for each would take longer
// than a throttled job's time slice, and "runsc checkpoint" cannot write to a socket.
type Control string

// Pause returns once no thread of the job runs or is in a system call. Pauses nest.
func (c Control) Pause(ctx context.Context) error { return c.callMethod(ctx, "Pause", struct{}{}) }

// Resume ends one pause.
func (c Control) Resume(ctx context.Context) error { return c.callMethod(ctx, "Resume", struct{}{}) }

// Save writes the uncompressed contents of KernelFileName, PageMetadataFileName and
// PageFileName, each sequentially. The job is as before afterwards, also after an error.
func (c Control) Save(ctx context.Context, kernel, pageMetadata, pages *os.File) error {
	options := map[string]any{"metadata": map[string]string{"compression": "none"}, "have_pages_file": true, "Resume": true}
	return c.callMethod(ctx, "Checkpoint", options, int(kernel.Fd()), int(pageMetadata.Fd()), int(pages.Fd()))
}

// callMethod speaks the protocol of gVisor's package urpc: one JSON object each way, with descriptors attached to the first byte.
func (c Control) callMethod(ctx context.Context, method string, argument any, descriptors ...int) error {
	// An open connection would delay the engine's exit by 15 s.
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: string(c)})
	if err != nil {
		return err
	}
	defer connection.Close()
	stop := context.AfterFunc(ctx, func() { _ = connection.SetDeadline(time.Now()) }) // fails only if it is closed
	defer stop()
	request, err := json.Marshal(map[string]any{"method": "containerManager." + method, "arg": argument})
	if err != nil {
		return err
	}
	var rights []byte
	if len(descriptors) > 0 {
		rights = unix.UnixRights(descriptors...)
	}
	var response struct {
		Success bool
		Err     string
	}
	_, _, err = connection.WriteMsgUnix(request, rights, nil)
	if err == nil {
		err = json.NewDecoder(connection).Decode(&response)
	}
	if err != nil {
		return fmt.Errorf("call %s: %w", method, errors.Join(context.Cause(ctx), err))
	}
	if !response.Success {
		return errors.New(summarizeError(response.Err))
	}
	return nil
}
