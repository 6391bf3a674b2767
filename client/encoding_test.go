package client

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
)

func TestUnencodableRequestFailsAlone(t *testing.T) {
	c := connectTo(t, &fakeServer{submitTask: func(*umbrav1.SubmitTaskRequest) error { return nil }})
	requests := []*umbrav1.SubmitTaskRequest{{RequestId: "a"}, {RequestId: "caf\xe9"}, {RequestId: strings.Repeat("x", 17<<20)}, {RequestId: "b"}}
	expectedCodes := []codes.Code{codes.OK, codes.InvalidArgument, codes.InvalidArgument, codes.OK}
	results, _ := c.SubmitMany(t.Context(), requests)

	answers := make(chan []*Submission, len(requests))
	var submissions []*Submission
	for _, request := range requests {
		submissions = append(submissions, &Submission{Request: request})
	}
	c.OpenSubmitStream(t.Context(), StreamOptions{OnResults: func(answered []*Submission) { answers <- answered }}).Submit(submissions...)
	for answerCount := 0; answerCount < len(requests); {
		answerCount += len(<-answers)
	}

	for index, expected := range expectedCodes {
		if batchCode, streamCode := status.Code(results[index].Err), status.Code(submissions[index].Err); batchCode != expected || streamCode != expected {
			t.Errorf("request %d got %s in a batch and %s on a stream, expected %s", index, batchCode, streamCode, expected)
		}
	}
}
