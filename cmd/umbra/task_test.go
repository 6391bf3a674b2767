package main

import (
	"bufio"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	umbrav1 "github.com/kobalt-orbital/umbra/api/umbra/v1"
	"github.com/kobalt-orbital/umbra/internal/base/require"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster"
	"github.com/kobalt-orbital/umbra/internal/harness/devcluster/clustertest"
)

const (
	shortTask = " --power 10W --duration 0.1s --deadline 1h --synthetic"
	longTask  = " --power 10W --duration 1h --deadline 9h --synthetic"
)

func parseTaskLines(t *testing.T, output string) []*umbrav1.Task {
	t.Helper()
	var tasks []*umbrav1.Task
	for line := range strings.Lines(output) {
		tasks = append(tasks, &umbrav1.Task{})
		if err := protojson.Unmarshal([]byte(line), tasks[len(tasks)-1]); err != nil {
			t.Fatalf("parse %q: %v", line, err)
		}
	}
	return tasks
}

func waitForOutput(t *testing.T, commandLine, text string) {
	t.Helper()
	require.WaitUntil(t, fmt.Sprintf("'umbra %s' prints %q", commandLine, text), func() bool { return strings.Contains(expectCommand(t, commandLine, 0), text) })
}

func TestClientCommandsOnACluster(t *testing.T) {
	shape := devcluster.NewShape(2, 2)
	shape.Fleet.ApprovalThresholdWatts = 900
	t.Setenv("UMBRA_CONFIG", clustertest.Start(t, shape).ConfigPath)
	t.Setenv("UMBRA_TOKEN", "")
	t.Setenv("UMBRA_TENANT", "")
	t.Run("submit and wait", testSubmitAndWait)
	t.Run("downloads", testDownloads)
	t.Run("object storage", testObjectStorage)
	t.Run("registry import", testRegistryImport)
	t.Run("pipe import", testPipeImport)
	t.Run("bulk submit", testBulkSubmit)
	t.Run("watch", testWatch)
	t.Run("approval", testApproval)
	t.Run("limits and explain", testLimitsAndExplain)
	t.Run("drain", testDrain)
	t.Run("tenants", testTenants)
	t.Run("restore names the required servers", testRestoreNamesTheRequiredServers)
	t.Run("revoked operator", testRevokedOperator)
}

func testRestoreNamesTheRequiredServers(t *testing.T) {
	backupPath := filepath.Join(t.TempDir(), "ledger.backup")
	expectCommand(t, "backup create "+backupPath, 0)
	directory := t.TempDir()
	expectCommand(t, fmt.Sprintf("backup restore %s --name server-1 --credentials-dir %s/credentials --data-dir %[2]s/data", backupPath, directory), 0,
		"will copy its shards from the others", "until you also restore and start server-0")
}

func testSubmitAndWait(t *testing.T) {
	expectCommand(t, "task submit --id once --wait"+shortTask, 0, "State: SUCCEEDED")
	expectCommand(t, "task submit --request-id once"+shortTask, 0, "State: SUCCEEDED")
	deadline := formatTime(parseTaskLines(t, expectCommand(t, "task get once --json", 0))[0].Spec.Deadline)
	expectCommand(t, "task submit --id once"+shortTask+" --deadline 5h", 0, "deadline was not changed, and remains "+deadline)
	expectCommand(t, "task submit --id once"+longTask, exitFailure, `submit "once"`)
	expectCommand(t, "task submit"+shortTask+" --power 5kW", exitTaskFailed, "EXCEEDS_CELL_CAPACITY", "5000W requested", "Would fit: --power", "with no higher --min-power")
	expectCommand(t, "task submit"+shortTask+" --min-power 1kW", exitUsage, "min_power_watts")
	expectCommand(t, "task plan --id planned"+longTask+" --deadline 30m", exitTaskFailed, "DEADLINE_UNREACHABLE", "Would fit: --deadline")
	expectCommand(t, "task get planned", exitNotFound)
	expectCommand(t, "task get once --tenant korin-survey", exitNotFound)
	expectCommand(t, "__complete task get on", 0, "once")
}

func testBulkSubmit(t *testing.T) {
	// The client follows more than 100 tasks in another way than a few.
	const taskCount = 200
	content := "defaults: {power: 5W, duration: 0.1s, deadline: 1h, synthetic: true, labels: {campaign: bulk}}\ntasks:\n"
	for i := range taskCount {
		content += fmt.Sprintf("- id: bulk-%d\n", i)
	}
	path := writeTestFile(t, "tasks.yaml", content)
	expectCommand(t, "task submit "+writeTestFile(t, "broken.yaml", content+"- powr: 1\n"), exitUsage, fmt.Sprintf("line %d: unknown field", taskCount+3))
	expectCommand(t, "task get bulk-0", exitNotFound)

	expectCommand(t, "task submit "+path, 0)
	for i, task := range parseTaskLines(t, expectCommand(t, "task submit --wait --json --file "+path, 0)) {
		if task.RequestId != fmt.Sprint("bulk-", i) || task.State != umbrav1.TaskState_TASK_STATE_SUCCEEDED {
			t.Errorf("task %d = %v, expected bulk-%d to have succeeded", i, task, i)
		}
	}
	records, err := csv.NewReader(strings.NewReader(expectCommand(t, "task list --csv --state succeeded --label campaign=bulk", 0))).ReadAll()
	if err != nil || len(records) != taskCount+1 {
		t.Errorf("the export has %d records, error %v, expected %d and a header", len(records), err, taskCount)
	}

	expectCommand(t, "task submit --id keep --label campaign=keep"+longTask, 0)
	result := executeCommand(t, "- id: drop-1\n- id: drop-2", strings.Fields("task submit - --label campaign=drop"+longTask)...)
	if result.exitCode != 0 {
		t.Fatalf("submit from standard input: %+v", result)
	}
	expectCommand(t, "task wait --label campaign=drop --timeout 0.2s", exitUnavailable, "timed out")
	require.WaitUntil(t, "a wait that times out prints only its finished task", func() bool {
		result := executeCommand(t, "", strings.Fields("task wait bulk-0 keep --timeout 0.5s")...)
		return result.exitCode == exitUnavailable && strings.Contains(result.stdout, "bulk-0") && !strings.Contains(result.stdout, "keep")
	})
	expectCommand(t, "task cancel", exitUsage)
	expectCommand(t, "task cancel --label campaign=drop", 0, "drop-1 CANCELLED", "drop-2 CANCELLED")
	expectCommand(t, "task wait drop-1 drop-2", exitTaskFailed, "2 of 2 tasks did not succeed")
	require.WaitUntil(t, "a wait begins with the count of all finished tasks", func() bool {
		result := executeCommand(t, "", strings.Fields("task wait drop-1 drop-2 keep --timeout 0.5s")...)
		return strings.Contains(result.stderr, "2 of 3 tasks finished") && strings.Count(result.stderr, "tasks finished") == 1
	})
	expectCommand(t, "task get keep", 0, "State: RUNNING")
	expectCommand(t, "task cancel keep", 0)
}

func testWatch(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	output, outputWriter := io.Pipe()
	var stderr strings.Builder
	exitCode := make(chan int, 1)
	go func() {
		exitCode <- runCommand(ctx, strings.Fields("task watch --label watched=yes --json"), nil, outputWriter, &stderr)
		outputWriter.Close()
	}()
	firstLine := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(output).ReadString('\n')
		firstLine <- line
		_, _ = io.Copy(io.Discard, output)
	}()
	require.WaitUntil(t, "the watch prints a change", func() bool {
		expectCommand(t, "task submit"+shortTask, 0)
		expectCommand(t, "task submit --label watched=yes"+shortTask, 0)
		return len(firstLine) > 0
	})
	if task := parseTaskLines(t, <-firstLine)[0]; task.Spec.Labels["watched"] != "yes" {
		t.Errorf("watched task = %v, expected one with the label", task)
	}
	if interrupt(); <-exitCode != exitInterrupted || !strings.Contains(stderr.String(), "Resume with --cursor") {
		t.Errorf("standard error = %q, expected an interruption with a cursor", stderr.String())
	}
	expectCommand(t, "task submit --id followed"+shortTask, 0)
	expectCommand(t, "task watch followed", 0, "example/followed SUCCEEDED")
}

func testApproval(t *testing.T) {
	for _, requestID := range []string{"approved", "denied"} {
		expectCommand(t, "task submit --tenant korin-survey --id "+requestID+shortTask+" --power 1kW", 0, "NEEDS_APPROVAL")
	}
	expectCommand(t, "task list --outcome needs-approval", 0, "korin-survey approved", "korin-survey denied")
	expectCommand(t, "task approve --tenant korin-survey approved", 0, "ACCEPTED")
	expectCommand(t, "task deny --tenant korin-survey denied", 0, "APPROVAL_DENIED")
	expectCommand(t, "task history --tenant korin-survey denied", 0, "APPROVAL_REQUIRED", "APPROVAL_DENIED")
}

func testLimitsAndExplain(t *testing.T) {
	expectCommand(t, "limit set --target p9 --power-factor 1", exitUsage, `unknown platform "p9"`)
	expectCommand(t, "limit set --target p1 --power-factor 20%", 0, "2 cells")
	expectCommand(t, "limit set --target p1 --power-factor 1 --notice 2h", 0)
	waitForOutput(t, "cell get p1-c1", "/2000W")
	expectCommand(t, "cell list --platform p1", 0, "/400W")

	expectCommand(t, "task submit --id waiting --platform p1"+longTask+" --power 500W", 0, "DEFERRED")
	expectCommand(t, "task explain waiting", 0, "INSUFFICIENT_POWER", "500W requested", "Planned start:")

	expectCommand(t, "limit set --target p1 --power-factor 1", 0)
	waitForOutput(t, "task get waiting", "RUNNING")
	expectCommand(t, "task cancel waiting", 0)
}

func testDrain(t *testing.T) {
	expectCommand(t, "task submit --id moved --state 2MB --cell p0-c0"+longTask, 0, "RUNNING on p0-c0")
	expectCommand(t, "cell drain p0-c0 --wait", 0, "p0-c0 is drained")
	if task := parseTaskLines(t, expectCommand(t, "task get moved --json", 0))[0]; task.Cell == "p0-c0" || task.Epoch != 2 {
		t.Errorf("task = %v, expected its second instance on another cell", task)
	}
	expectCommand(t, "cell restore p0-c0", 0, "READY")
	expectCommand(t, "cell drain p7-c0", exitNotFound)
}

func testTenants(t *testing.T) {
	token := expectCommand(t, "tenant create =new", 0)
	expectCommand(t, "tenant set-quota =new --running-power 1.5kW", 0, "Running power 0W 1500W 1500W")
	expectCommand(t, "tenant set-quota =new --weight 2 --live-tasks 7", 0, "Weight: 2", "Running power 0W 1500W", "Live tasks 0 7")
	expectCommand(t, "tenant set-quota =new", exitUsage, "running-power")
	expectCommand(t, "tenant set-quota --default --live-tasks 5000", 0, "Live tasks 5000")
	expectCommand(t, "tenant set-quota --default --critical-power 3kW", 0, "Live tasks 5000", "Critical power 3000W")
	expectCommand(t, "tenant set-quota =new --live-tasks 0", 0, "Weight: 2", "Running power 0W 1500W", "Live tasks 0 5000")
	t.Run("with the tenant's token", func(t *testing.T) {
		t.Setenv("UMBRA_TOKEN", token)
		expectCommand(t, "task submit --wait"+shortTask, 0, "Tenant: =new")
		expectCommand(t, "task submit"+longTask, 0)
		expectCommand(t, "tenant get", 0, "1 succeeded", "Running power 10W 1500W 1490W")
		expectCommand(t, "cell list", exitDenied)
		expectCommand(t, "limit set --target p0 --power-factor 0", exitDenied)
		if tasks := parseTaskLines(t, expectCommand(t, "task list --json", 0)); len(tasks) != 2 {
			t.Errorf("the tenant lists %d tasks, expected its own 2", len(tasks))
		}
	})
	expectCommand(t, "tenant list --csv", 0, `"'=new",1,0,0,0,`)
}

func testRevokedOperator(t *testing.T) {
	created := &umbrav1.CreateTokenResponse{}
	if err := protojson.Unmarshal([]byte(expectCommand(t, "token create operator former --json", 0)), created); err != nil {
		t.Fatal(err)
	}
	expectCommand(t, "token revoke -- "+created.Info.Id, 0)
	t.Setenv("UMBRA_TOKEN", created.Token)
	require.WaitUntil(t, "the simulator refuses the token", func() bool {
		return executeCommand(t, "", "limit", "set", "--target", "p0", "--power-factor", "1").exitCode == exitDenied
	})
}
