"""Canaries with a known result: programs of several processes in each checkpoint mode, and pipelines."""

import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path

from api import Json
from cluster import wait_until
from job_checks import compute_digest
from workload import JOB_DIRECTORY, TENANTS, Workload, format_time

WORKER_SCRIPT = (JOB_DIRECTORY / "workers.sh").read_text()
ARRAY_SIZE = 3
ELEMENT_SCRIPT = 'sleep 2; echo "$UMBRA_ARRAY_INDEX $(sha256sum <"$UMBRA_INPUT_DIR/input" | cut -c-64)" >result'
MERGE_SCRIPT = 'sleep 1; cat "$UMBRA_INPUT_DIR"/*/result >result'


@cache
def compute_undisturbed_result(program: str, step_count: int) -> str:
    """Runs workers.sh outside Umbra."""
    with tempfile.TemporaryDirectory() as directory:
        variables = {"PROGRAM": program, "STEP_COUNT": str(step_count), "STEP_SECONDS": "0", "CHECKPOINT": "true"}
        environment = {**os.environ, **variables, "TMPDIR": directory}
        subprocess.run(
            ["/bin/sh", "-c", WORKER_SCRIPT], cwd=directory, env=environment, check=True, capture_output=True
        )
        return (Path(directory) / "result").read_text()


class ProgramWorkload(Workload):
    def list_actions(self) -> list[Callable[[], None]]:
        # A task without a mode gets the cluster's default.
        modes = ["explicit", "automatic", ""]
        cells = self.client.list_pages("FleetService/ListCells", "cells")
        if all(cell.get("processEngine") for cell in cells):
            modes += ["process", "process"]
        self.input_digests = {tenant: self.upload_input(tenant, "shared-input") for tenant in TENANTS}
        actions: list[Callable[[], None]] = [partial(self.run_workers, mode) for mode in modes]
        actions += [self.run_pipeline, self.run_large_job, self.submit_dependent_fillers, self.submit_wide_pipeline]
        return super().list_actions() + actions * 2

    def submit_task(self, tenant: str, request_id: str, spec: Json) -> None:
        self.client.call_with_retries(tenant, "TaskService/SubmitTask", {"requestId": request_id, "spec": spec})

    def run_task(self, tenant: str, request_id: str, spec: Json) -> None:
        self.submit_task(tenant, request_id, spec)
        key = (tenant, request_id)
        wait_until(lambda: not self.is_submitting or (key in self.watched_keys and key not in self.live_keys), 600)

    def build_program_spec(self, job: str, script: str, seconds: int, expected_results: list[str]) -> Json:
        """Returns a spec whose label "results" has the digest of each array element's expected result."""
        spec = self.build_canary_spec("", "", "synthetic")
        del spec["synthetic"]
        return spec | {
            "duration": f"{seconds}s",
            "memoryBytes": 100_000_000,
            "outputPaths": ["result"],
            "exec": {"command": ["/bin/sh", "-c", script]},
            "labels": {"job": job, "results": " ".join(compute_digest(text)[:16] for text in expected_results)},
        }

    def run_workers(self, mode: str) -> None:
        program = mode or "explicit"
        # The engine's slow forks make a step take about 1 s, which is three times as long as without it.
        step_seconds = 1 if program == "process" else 0.5
        step_count = self.random.choice([40, 100])
        expected = compute_undisturbed_result(program, step_count)
        job, seconds = f"workers-{mode or 'default'}", int(step_count * step_seconds)
        spec = self.build_program_spec(job, WORKER_SCRIPT, seconds, [expected])
        spec["exec"]["env"] = {"PROGRAM": program, "STEP_COUNT": str(step_count), "STEP_SECONDS": "0.3"}
        spec["exec"]["env"]["CHECKPOINT"] = "umbra job checkpoint"
        spec["checkpointMode"] = f"CHECKPOINT_MODE_{(mode or 'unspecified').upper()}"
        spec["priority"] = self.random.choice(["PRIORITY_STANDARD", "PRIORITY_CRITICAL"])
        self.run_task(self.random.choice(TENANTS), f"workers-{next(self.request_numbers)}", spec)

    def run_pipeline(self) -> None:
        """Runs an array that reads a cached input, and a task that concatenates the array's outputs."""
        tenant, group = self.random.choice(TENANTS), f"pipeline-{next(self.request_numbers)}"
        results = [f"{index} {self.input_digests[tenant]}\n" for index in range(ARRAY_SIZE)]
        spec = self.build_program_spec("element", ELEMENT_SCRIPT, 4, results)
        spec["inputs"] = [{"artifact": "shared-input", "path": "input"}]
        array = {"requestId": group, "spec": spec, "size": ARRAY_SIZE}
        self.client.call_with_retries(tenant, "TaskService/SubmitTaskArray", array)
        spec = self.build_program_spec("merge", MERGE_SCRIPT, 3, ["".join(results)])
        spec |= {"group": group, "inputs": [{"task": f"{group}-{index}"} for index in range(ARRAY_SIZE)]}
        self.run_task(tenant, f"{group}-merge", spec)

    def run_large_job(self) -> None:
        """Runs a job whose state takes long enough to send that a fault can interrupt its move."""
        spec = self.build_canary_spec("", "", "long-synthetic") | {"stateBytes": 70_000_000, "duration": "30s"}
        self.run_task(self.random.choice(TENANTS), f"large-{next(self.request_numbers)}", spec)

    def submit_dependent_fillers(self) -> None:
        """Submits a random graph of fillers, some of which miss their deadlines or are cancelled."""
        tenant, group = self.random.choice(TENANTS), f"graph-{next(self.request_numbers)}"
        request_ids: list[str] = []
        for index in range(4):
            spec = self.build_filler()["spec"] | {"group": group, "platforms": [], "duration": "1s"}
            spec["dependsOn"] = self.random.sample(request_ids, min(index, 2))
            request_ids.append(f"{group}-{index}")
            self.submit_task(tenant, request_ids[-1], spec)
        if self.random.random() < 0.3:
            self.client.call_with_retries(
                tenant, "TaskService/CancelTask", {"requestId": self.random.choice(request_ids)}
            )
        time.sleep(1)

    def submit_wide_pipeline(self) -> None:
        """Submits three stages of fillers at once, with one deadline. The busy fleet can finish only some of these."""
        tenant, group = self.random.choice(TENANTS), f"wide-{next(self.request_numbers)}"
        fields = {"group": group, "deadline": format_time(self.random.uniform(10, 30)), "labels": {"job": "filler"}}
        spec = {"powerWatts": 300, "duration": "2s", "synthetic": {}, **fields}
        requests: list[Json] = []
        stage: list[str] = []
        for width in (self.random.randint(4, 12), self.random.randint(1, 6), 1):
            dependencies, stage = stage, [f"{group}-{len(requests) + index}" for index in range(width)]
            requests += [{"requestId": name, "spec": spec | {"dependsOn": dependencies}} for name in stage]
        self.client.submit_batch(tenant, requests, is_unordered=False)
        time.sleep(4)
