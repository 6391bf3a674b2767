package server

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/checkpoint"
)

// The sizes count the bytes of names.
const (
	outputPageBytes = 32 << 20
	// maxOutputListBytes bounds a list in memory, and so one without pages.
	maxOutputListBytes   = 64 << 20
	largeOutputListBytes = 1 << 20
	maxLargeOutputLists  = 4
)

// largeOutputLists bounds the lists of over largeOutputListBytes that the process builds at once.
var largeOutputLists = semaphore.NewWeighted(maxLargeOutputLists)

// outputList collects the first names of a tree, which arrive in any order.
type outputList struct {
	files     []*umbrav1.OutputFile
	byteCount int
	// firstOmittedName is empty until truncate has removed a file.
	firstOmittedName string
}

func (l *outputList) addFile(name string, sizeBytes int64) {
	if l.firstOmittedName != "" && name >= l.firstOmittedName {
		return
	}
	l.files = append(l.files, &umbrav1.OutputFile{Name: name, SizeBytes: sizeBytes})
	if l.byteCount += len(name); l.byteCount > maxOutputListBytes {
		l.truncate(outputPageBytes)
	}
}

// truncate sorts the files, and keeps those within the first maxBytes.
func (l *outputList) truncate(maxBytes int) {
	slices.SortFunc(l.files, func(a, b *umbrav1.OutputFile) int { return cmp.Compare(a.Name, b.Name) })
	l.files = slices.CompactFunc(l.files, func(a, b *umbrav1.OutputFile) bool { return a.Name == b.Name })
	l.byteCount = 0
	for index, file := range l.files {
		if l.byteCount+len(file.Name) > maxBytes {
			l.files, l.firstOmittedName = slices.Delete(l.files, index, len(l.files)), file.Name
			return
		}
		l.byteCount += len(file.Name)
	}
}

// visitEmptyOutputDirectories visits the empty directories among the outputs of tree, with names that end in "/".
func visitEmptyOutputDirectories(tree *checkpoint.RemoteTree, visit fileVisitor) error {
	paths, err := tree.ListEmptyDirectories()
	for _, path := range paths {
		if name, isOutput := strings.CutPrefix(path, outputPrefix); isOutput && err == nil {
			err = visit(name+"/", checkpoint.FileInfo{})
		}
	}
	return err
}

func (s *outputService) ListOutputs(ctx context.Context, request *umbrav1.ListOutputsRequest) (*umbrav1.ListOutputsResponse, error) {
	key, err := getCaller(ctx).resolveTaskKey(request.Tenant, request.RequestId)
	if err != nil {
		return nil, err
	}
	var list outputList
	isLarge := false
	addEntry := func(name string, file checkpoint.FileInfo) (err error) {
		if name > request.GetAfterName() {
			list.addFile(name, file.Size)
		}
		if !isLarge && list.byteCount > largeOutputListBytes {
			err = largeOutputLists.Acquire(ctx, 1)
			isLarge = err == nil
		}
		return err
	}
	listsDirectories := request.IncludeEmptyDirectories && !request.CheckpointState && !request.FailureFiles
	tree, err := s.openTaskFiles(ctx, key, request, addEntry)
	if tree != nil {
		if listsDirectories {
			err = convertCellError(ctx, visitEmptyOutputDirectories(tree, addEntry))
		}
		tree.Close()
	}
	if isLarge {
		defer largeOutputLists.Release(1)
	}
	if err != nil {
		return nil, err
	}
	switch {
	case request.AfterName != nil:
		list.truncate(outputPageBytes)
	case list.firstOmittedName == "":
		list.truncate(maxOutputListBytes)
	default:
		return nil, status.Errorf(codes.FailedPrecondition, "the file names of task %q exceed %d bytes; set after_name to list them in pages", key.RequestId, maxOutputListBytes)
	}
	return &umbrav1.ListOutputsResponse{Outputs: list.files, HasMore: list.firstOmittedName != ""}, nil
}
