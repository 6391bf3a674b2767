package planner

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kobalt-orbital/umbra/internal/ledger"
	pb "github.com/kobalt-orbital/umbra/internal/ledger/ledgerpb"
)

var shouldRewrite = flag.Bool("rewrite", false, "replace the output in testdata/*.txt with the actual output")

// TestTranscripts runs each file in testdata. A line that begins with ">" is a command
// (see runCommand), one with "#" is a comment, and the others are the transactions that the command commits.
func TestTranscripts(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("testdata has no transcript")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			expected, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			actual := runTranscript(t, string(expected))
			if *shouldRewrite {
				err = os.WriteFile(path, []byte(actual), 0o644)
			} else if actual != string(expected) {
				err = fmt.Errorf("the output differs; run with -rewrite and review the diff. Actual output:\n%s", actual)
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

type transcript struct {
	*testShard
	startTime int64
	output    strings.Builder
}

func runTranscript(t *testing.T, text string) string {
	r := &transcript{testShard: &testShard{TB: t}}
	for line := range strings.Lines(text) {
		if strings.ContainsAny(line[:1], ">#\n") {
			r.output.WriteString(line)
		}
		if line[0] != '>' {
			continue
		}
		r.runCommand(strings.Fields(line[1:]))
		for _, change := range r.changes {
			r.printTransaction(change.Transaction)
		}
		r.changes = nil
	}
	return r.output.String()
}

func (r *transcript) runCommand(words []string) {
	switch words[0] {
	case "fleet": // platformCount cellsPerPlatform
		r.testShard = newTestShard(r.TB, int(r.parseInteger(words[1])), int(r.parseInteger(words[2])))
		r.startTime, r.changes = r.now, nil
		r.silentCells = map[string]bool{}
	case "submit": // requestID watts duration timeout option...
		r.submit(words[1], r.parseInteger(words[2]), r.parseDuration(words[3]), r.parseDuration(words[4]), func(spec *pb.Spec) {
			for _, option := range words[5:] {
				r.applyOption(spec, option)
			}
		})
	case "explain": // requestID
		task := r.execute(&pb.Command{Kind: &pb.Command_Explain{Explain: newKey(words[1])}}).Task
		fmt.Fprintf(&r.output, "%s\n", r.formatDecision(task.Decision))
	case "cancel": // requestID
		r.cancel(words[1])
	case "publish": // cell watts [delay watts]...
		var forecast []*pb.LimitStep
		for step := range slices.Chunk(words[3:], 2) {
			forecast = append(forecast, r.newStep(r.parseDuration(step[0]), r.parseInteger(step[1])))
		}
		r.publish(words[1], r.parseInteger(words[2]), forecast...)
	case "drain": // cell
		r.execute(&pb.Command{Kind: &pb.Command_Drain{Drain: &pb.DrainCommand{Cell: words[1], Draining: true}}})
	case "silence": // cell...
		for _, cell := range words[1:] {
			r.silentCells[cell] = true
		}
	case "checkpoint": // requestID
		r.reportCheckpoint(r.tasks[words[1]])
	case "fetch": // requestID
		r.reportFetches(r.state.Object(r.tasks[words[1]].Id))
	case "advance": // duration
		r.advance(r.parseDuration(words[1]))
	default:
		r.Fatalf("unknown command %q", words[0])
	}
}

func (r *transcript) applyOption(spec *pb.Spec, option string) {
	switch name, value, _ := strings.Cut(option, "="); name {
	case "critical":
		asCritical(spec)
	case "batch":
		asBatch(spec)
	case "forbid_suspension":
		withoutSuspension(spec)
	case "min_power":
		withMinPower(r.parseInteger(value))(spec)
	case "cell":
		onCell(value)(spec)
	case "platform":
		onPlatform(value)(spec)
	case "state_megabytes":
		spec.StateBytes, spec.DirtyMillionths = 1e6*r.parseInteger(value), 1e5
	default:
		r.Fatalf("unknown option %q", option)
	}
}

func (r *transcript) parseInteger(word string) int64 {
	value, err := strconv.ParseInt(word, 10, 64)
	if err != nil {
		r.Fatal(err)
	}
	return value
}

func (r *transcript) parseDuration(word string) int64 {
	duration, err := time.ParseDuration(word)
	if err != nil {
		r.Fatal(err)
	}
	return duration.Milliseconds()
}

// reportCheckpoint reports the task's next checkpoint, which is the final one if it is moving.
func (r *transcript) reportCheckpoint(task *pb.Task) {
	content := &pb.Content{Epoch: task.Epoch, Sequence: r.state.Sequence()}
	if task.Spec.StateBytes > 0 {
		content.StateTree, content.StateBytes = []byte("state"), task.Spec.StateBytes
	}
	report := &pb.CheckpointReport{
		Instance: &pb.Instance{TaskId: task.Id, Epoch: task.Epoch}, MoveAttempt: task.Move.GetAttempt(),
		Checkpoint: &pb.Checkpoint{Content: content, WorkDone: ledger.EstimateWorkDone(task, r.now)},
	}
	for _, replica := range r.state.Object(task.Id).GetReplicas() {
		if replica.Cell == task.Cell || task.Move == nil && !replica.Retiring || slices.Contains(task.Move.GetChain(), replica.Cell) {
			report.Receipts = append(report.Receipts, &pb.Receipt{Cell: replica.Cell, Grant: replica.Grant})
		}
	}
	r.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: task.Cell, Kind: &pb.Report_Checkpoint{Checkpoint: report}}}})
}

// reportFetches completes the fetches of the object's replicas.
func (r *transcript) reportFetches(object *pb.Object) {
	for _, replica := range object.Replicas {
		if replica.Fetching {
			report := &pb.CopyReport{ObjectId: object.Id, Grant: replica.Grant, Epoch: object.Content.Epoch, Sequence: object.Content.Sequence, Verified: true}
			r.execute(&pb.Command{Kind: &pb.Command_Report{Report: &pb.Report{Cell: replica.Cell, Kind: &pb.Report_Copy{Copy: report}}}})
		}
	}
}

func (r *transcript) printTransaction(transaction *pb.Transaction) {
	fmt.Fprintf(&r.output, "transaction %d at %s\n", transaction.Sequence, r.formatTime(transaction.Time))
	for _, cell := range transaction.Cells {
		fmt.Fprintf(&r.output, "  cell %s %s%s, limits", cell.Name, formatEnum(cell.Liveness, "LIVENESS_"), formatFlag(cell.Draining, " draining"))
		for _, step := range cell.Limits {
			fmt.Fprintf(&r.output, " %dW@%s", step.Power/watt, r.formatTime(step.Start))
		}
		r.output.WriteString("\n")
	}
	for _, task := range transaction.Tasks {
		r.printTask(task)
	}
	for _, object := range transaction.Objects {
		fmt.Fprintf(&r.output, "  object %d%s version=%d.%d", object.Id, formatFlag(object.Deleted, " deleted"), object.Content.GetEpoch(), object.Content.GetSequence())
		for _, replica := range object.Replicas {
			fmt.Fprint(&r.output, " ", replica.Cell, formatFlag(replica.Verified, ":verified"), formatFlag(replica.Fetching, ":fetching"), formatFlag(replica.Retiring, ":retiring"))
		}
		r.output.WriteString("\n")
	}
}

func (r *transcript) printTask(task *pb.Task) {
	fmt.Fprintf(&r.output, "  task %s %s epoch=%d work=%dJ%s%s\n", task.RequestId, formatEnum(task.Status, "STATUS_"),
		task.Epoch, task.WorkDone/1e6, formatFlag(task.Cell != "", " on "+task.Cell), r.formatSegments(task.Reservation))
	if move := task.Move; move != nil {
		fmt.Fprintf(&r.output, "    move to %q through %v%s\n", move.Target, move.Chain, r.formatSegments(move.Reservation))
	}
	fmt.Fprintf(&r.output, "    %s\n", r.formatDecision(task.Decision))
}

func (r *transcript) formatDecision(decision *pb.Decision) string {
	text := fmt.Sprintf("decision %d: %s %s", decision.Version, formatEnum(decision.Outcome, "OUTCOME_"), formatEnum(decision.Reason, "REASON_CODE_"))
	if decision.Resource != 0 {
		text += fmt.Sprintf(" (%s %d of %d)", formatEnum(decision.Resource, "RESOURCE_"), decision.Available, decision.Requested)
	}
	if decision.WindowEnd != 0 {
		text += fmt.Sprintf(" window %s..%s%s", r.formatTime(decision.WindowStart), r.formatTime(decision.WindowEnd), formatFlag(decision.WindowReserved, " reserved"))
	}
	for _, change := range decision.Changes {
		text += " " + formatEnum(change.Kind, "CHANGE_KIND_")
	}
	return text
}

func (r *transcript) formatSegments(segments []*pb.Segment) (text string) {
	for _, segment := range segments {
		text += fmt.Sprintf(" %dW@%s..%s", segment.Power/watt, r.formatTime(segment.Start), r.formatTime(segment.End))
	}
	return text
}

func (r *transcript) formatTime(unixMilliseconds int64) string {
	return (time.Duration(unixMilliseconds-r.startTime) * time.Millisecond).String()
}

func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.TrimPrefix(value.String(), prefix)
}

func formatFlag(isSet bool, text string) string {
	if isSet {
		return text
	}
	return ""
}
