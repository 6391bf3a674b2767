package main

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/kobalt-orbital/umbra/internal/driver/sandbox/sandboxtest"
)

func openPseudoterminal(t *testing.T) (controller, terminal *os.File) {
	controller, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		sandboxtest.SkipIfUnavailable(t, err)
	}
	t.Cleanup(func() { controller.Close() })
	number, err := unix.IoctlGetInt(int(controller.Fd()), unix.TIOCGPTN)
	if err == nil {
		err = unix.IoctlSetPointerInt(int(controller.Fd()), unix.TIOCSPTLCK, 0)
	}
	if err == nil {
		terminal, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { terminal.Close() })
	return controller, terminal
}

func TestProgressBarIsDrawnOnlyOnATerminal(t *testing.T) {
	command := &cobra.Command{}
	command.SetErr(&bytes.Buffer{})
	if update, _ := startTransferProgress(command); update != nil {
		t.Error("update is set, expected nil when standard error is not a terminal")
	}

	controller, terminal := openPseudoterminal(t)
	command.SetErr(terminal)
	update, erase := startTransferProgress(command)
	time.Sleep(transferRedrawInterval)
	update(10e6, 30e6)
	erase()
	fmt.Fprintln(terminal)

	line, err := bufio.NewReader(controller).ReadString('\n')
	if expected := "[==========                    ] 10MB of 30MB\r\x1b[K"; err != nil || !strings.Contains(line, expected) {
		t.Errorf("output = %q, error %v, expected it to contain %q", line, err, expected)
	}
}
