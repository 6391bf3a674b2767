package main

import (
	"testing"

	"google.golang.org/protobuf/proto"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/cmd/umbra/internal/taskfile"
)

func TestPlanKeepsOnlyDependenciesOnSubmittedTasks(t *testing.T) {
	requests := []*taskfile.Task{
		{RequestID: "first", Spec: &umbrav1.TaskSpec{}},
		{RequestID: "second", Spec: &umbrav1.TaskSpec{DependsOn: []string{"first", "submitted"}, Inputs: []*umbrav1.Input{{Task: "first"}, {Artifact: "data"}}}},
	}
	removeMutualDependencies(requests)
	expected := &umbrav1.TaskSpec{DependsOn: []string{"submitted"}, Inputs: []*umbrav1.Input{{Artifact: "data"}}}
	if !proto.Equal(requests[1].Spec, expected) {
		t.Errorf("spec = %v, expected %v", requests[1].Spec, expected)
	}
}
