// Command relay lets the audit call a cluster through the Go client, and so over gRPC.
//
//	relay cluster.json
//
// It reads one call from each line of standard input, and runs the calls
// concurrently. For each it writes a line for every response, and then one with
// the status code. It exits at the end of its input.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/client"
)

const callTimeout = 15 * time.Second

type call struct {
	ID    int    `json:"id"`
	Token string `json:"token"`
	// Method has the form "TaskService/GetTask".
	Method  string          `json:"method"`
	Request json.RawMessage `json:"request"`
	// CopyCount is the number of times that SubmitTasks sends each request.
	CopyCount int `json:"copy_count"`
}

// reply holds a response, or else the end of the call.
type reply struct {
	ID       int             `json:"id"`
	Response json.RawMessage `json:"response,omitempty"`
	Code     uint32          `json:"code"`
	Message  string          `json:"message"`
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: relay CONFIG_FILE")
	}
	config, err := client.LoadConfig(os.Args[1])
	exitOnError(err)
	cluster, err := client.New(config, client.Options{RetryTimeout: callTimeout})
	exitOnError(err)
	var outputMutex sync.Mutex
	writeReply := func(message reply) {
		outputMutex.Lock()
		defer outputMutex.Unlock()
		exitOnError(json.NewEncoder(os.Stdout).Encode(message))
	}
	callers := map[string]*caller{}
	for decoder := json.NewDecoder(os.Stdin); decoder.More(); {
		var next call
		exitOnError(decoder.Decode(&next))
		if callers[next.Token] == nil {
			callers[next.Token] = newCaller(cluster.WithToken(next.Token))
		}
		sender := callers[next.Token]
		go func() {
			result := status.Convert(sender.runCall(next, func(response proto.Message) {
				encoded, err := protojson.Marshal(response)
				exitOnError(err)
				writeReply(reply{ID: next.ID, Response: encoded})
			}))
			writeReply(reply{ID: next.ID, Code: uint32(result.Code()), Message: result.Message()})
		}()
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// caller makes the calls of one token.
type caller struct {
	*client.Client
	getStream func() *client.SubmitStream
}

func newCaller(cluster *client.Client) *caller {
	return &caller{cluster, sync.OnceValue(func() *client.SubmitStream {
		return cluster.OpenSubmitStream(context.Background(), client.StreamOptions{OnResults: func(submissions []*client.Submission) {
			for _, submission := range submissions {
				// A second result for one submission makes the counter negative, which panics.
				submission.Tag.(*sync.WaitGroup).Done()
			}
		}})
	})}
}

// runCall uses Watch for WatchTasks, a stream of its own for SubmitTasks, and Invoke for every unary method but SubmitTaskBatch.
func (c *caller) runCall(next call, deliver func(proto.Message)) error {
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName("umbra.v1." + strings.ReplaceAll(next.Method, "/", ".")))
	exitOnError(err)
	method := descriptor.(protoreflect.MethodDescriptor)
	request, response := newMessage(method.Input()), newMessage(method.Output())
	exitOnError(protojson.Unmarshal(next.Request, request))
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	switch method.Name() {
	case "WatchTasks":
		for watched, err := range c.Watch(context.Background(), request.(*umbrav1.WatchTasksRequest)) {
			if err != nil {
				return err
			}
			deliver(watched)
		}
	case "SubmitTaskBatch":
		response = c.submitBatch(ctx, request.(*umbrav1.SubmitTasksRequest))
	case "SubmitTasks":
		response, err = submitOnStream(ctx, c.Client, request.(*umbrav1.SubmitTasksRequest), next.CopyCount)
	default:
		err = c.Invoke(ctx, "/umbra.v1."+next.Method, request, response)
	}
	if err == nil {
		deliver(response)
	}
	return err
}

func newMessage(descriptor protoreflect.MessageDescriptor) proto.Message {
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	exitOnError(err)
	return messageType.New().Interface()
}

// submitBatch uses the caller's SubmitStream for an unordered batch, and otherwise SubmitMany.
func (c *caller) submitBatch(ctx context.Context, batch *umbrav1.SubmitTasksRequest) *umbrav1.SubmitTasksResponse {
	var results []client.SubmitResult
	if batch.Unordered {
		results = submitAndWait(c.getStream(), batch.Requests)
	} else {
		results, _ = c.SubmitMany(ctx, batch.Requests) // Each unanswered request has the error as its result.
	}
	response := &umbrav1.SubmitTasksResponse{}
	for _, result := range results {
		failure := status.Convert(result.Err)
		response.Results = append(response.Results, &umbrav1.SubmitResult{Task: result.Task, ErrorCode: uint32(failure.Code()), ErrorMessage: failure.Message()})
	}
	return response
}

func submitAndWait(stream *client.SubmitStream, requests []*umbrav1.SubmitTaskRequest) (results []client.SubmitResult) {
	var unanswered sync.WaitGroup
	unanswered.Add(len(requests))
	var submissions []*client.Submission
	for _, request := range requests {
		submissions = append(submissions, &client.Submission{Request: request, Tag: &unanswered})
	}
	stream.Submit(submissions...)
	unanswered.Wait()
	for _, submission := range submissions {
		results = append(results, submission.SubmitResult)
	}
	return results
}

// submitOnStream pipelines one batch of copyCount copies for each request. A
// request's result is the first task among its copies, or else the last error.
func submitOnStream(ctx context.Context, cluster *client.Client, batch *umbrav1.SubmitTasksRequest, copyCount int) (*umbrav1.SubmitTasksResponse, error) {
	stream, err := cluster.Tasks.SubmitTasks(ctx)
	if err != nil {
		return nil, err
	}
	go func() {
		// Recv reports the status of a stream that refuses a message.
		for _, request := range batch.Requests {
			_ = stream.Send(&umbrav1.SubmitTasksRequest{Requests: slices.Repeat([]*umbrav1.SubmitTaskRequest{request}, copyCount), Unordered: batch.Unordered})
		}
		_ = stream.CloseSend()
	}()
	results := make([]*umbrav1.SubmitResult, len(batch.Requests))
	for resultCount := 0; ; {
		response, err := stream.Recv()
		if expectedCount := len(results) * copyCount; errors.Is(err, io.EOF) && resultCount != expectedCount {
			return nil, fmt.Errorf("the stream had %d results, expected %d", resultCount, expectedCount)
		} else if errors.Is(err, io.EOF) {
			return &umbrav1.SubmitTasksResponse{Results: results}, nil
		} else if err != nil {
			return nil, err
		}
		for _, result := range response.Results {
			index := resultCount / copyCount
			resultCount++
			if batch.Unordered {
				index = int(result.RequestIndex) / copyCount
			}
			if results[index].GetTask() == nil {
				results[index] = result
			}
		}
	}
}
