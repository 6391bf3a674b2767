package initprocess

import (
	"cmp"
	"fmt"
	"os"
	"reflect"
	"syscall"

	"golang.org/x/sys/unix"
)

type call struct {
	name      string
	number    uintptr
	arguments [5]uintptr
}

// Script is a list of system calls for a new process, which stops at the first that fails. The zero value is empty.
type Script struct {
	calls []call
	// pointers keeps the memory to which calls refer alive, and on the heap, where it does not move.
	pointers []any
	err      error
}

// AddCall appends a call. Each of arguments is an int, a string, a []string or a pointer. name identifies the call in an error.
func (s *Script) AddCall(name string, number uintptr, arguments ...any) {
	added := call{name: name, number: number}
	for index, argument := range arguments {
		var err error
		switch value := argument.(type) {
		case int:
			added.arguments[index] = uintptr(value)
			continue
		case string:
			argument, err = syscall.BytePtrFromString(value)
		case []string:
			argument, err = syscall.SlicePtrFromStrings(value)
		}
		s.pointers, s.err = append(s.pointers, argument), cmp.Or(s.err, os.NewSyscallError(name, err))
		added.arguments[index] = reflect.ValueOf(argument).Pointer()
	}
	s.calls = append(s.calls, added)
}

// AddWrite appends the calls that write content to the existing file at path. freeDescriptor is the lowest that the process does not use.
func (s *Script) AddWrite(path, content string, freeDescriptor int) {
	s.AddCall("open "+path, unix.SYS_OPENAT, unix.AT_FDCWD, path, unix.O_WRONLY)
	s.AddCall("write "+path, unix.SYS_WRITE, freeDescriptor, content, len(content))
	s.AddCall("close "+path, unix.SYS_CLOSE, freeDescriptor)
}

func (s *Script) describeFailure(result report) error {
	switch {
	case result.errno == 0:
		return nil
	case result.callIndex == cloneIndex:
		return os.NewSyscallError("clone", result.errno)
	}
	return fmt.Errorf("%s: %w", s.calls[result.callIndex].name, result.errno)
}
