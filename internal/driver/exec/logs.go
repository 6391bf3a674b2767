package exec

import (
	"errors"
	"os"
	"sync"
	"syscall"

	"github.com/kobalt-orbital/umbra/internal/driver/joblog"
	"github.com/kobalt-orbital/umbra/internal/driver/sandbox"
)

// logPipe copies one of the job's streams to its log files.
type logPipe struct {
	readEnd, writeEnd *os.File
	raw               syscall.RawConn
	done              chan struct{}
	account           *sandbox.ServiceAccount

	// mutex spans a read and its write, so that drain leaves no data in flight.
	mutex  sync.Mutex
	writer *joblog.Writer
	buffer [32 << 10]byte
}

// openLogPipe starts copying. The caller must close writeEnd.
func openLogPipe(directory, stream string, epoch uint64, account *sandbox.ServiceAccount) (*logPipe, error) {
	writer, err := joblog.NewWriter(directory, stream, epoch)
	if err != nil {
		return nil, err
	}
	p := &logPipe{writer: writer, account: account, done: make(chan struct{})}
	p.readEnd, p.writeEnd, err = os.Pipe()
	if err != nil {
		return nil, errors.Join(err, writer.Close())
	}
	p.raw, err = p.readEnd.SyscallConn()
	// Opening /dev/stdout checks the pipe's mode, and the job may be another user.
	err = errors.Join(err, p.writeEnd.Chmod(0o622))
	if err != nil {
		return nil, errors.Join(err, p.readEnd.Close(), p.writeEnd.Close(), writer.Close())
	}
	go func() {
		defer close(p.done)
		_ = p.raw.Read(func(descriptor uintptr) bool { return p.copyAvailable(descriptor, p.account.Wait) }) // fails only if readEnd is closed
	}()
	return p, nil
}

// copyAvailable copies until the pipe is empty, and reports whether it has ended. waitForPower follows each copy.
func (p *logPipe) copyAvailable(descriptor uintptr, waitForPower func(byteCount int)) (hasEnded bool) {
	for {
		var count int
		var err error
		p.mutex.Lock()
		p.account.Charge(func() {
			if count, err = syscall.Read(int(descriptor), p.buffer[:]); count > 0 {
				_, _ = p.writer.Write(p.buffer[:count]) // a full disk costs log lines, not the job
			}
		})
		p.mutex.Unlock()
		if count > 0 {
			waitForPower(count)
		} else if !errors.Is(err, syscall.EINTR) {
			return !errors.Is(err, syscall.EAGAIN)
		}
	}
}

// drain stores everything that a stopped job has written, or marks it as missing. It passes readSaved to RepairSegments.
func (p *logPipe) drain(readSaved func(fileName string) []byte) error {
	_ = p.raw.Control(func(descriptor uintptr) { p.copyAvailable(descriptor, func(int) {}) }) // fails only after close
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.writer.RepairSegments(readSaved)
	_ = p.writer.MarkGap() // fails only on a disk that cannot store a version either
	return err
}

// writeNotice adds the driver's own text to the stream.
func (p *logPipe) writeNotice(text string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, _ = p.writer.Write([]byte(text))
}

// close waits for the end of the stream.
func (p *logPipe) close() {
	<-p.done
	p.readEnd.Close()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.writer.Close()
}
