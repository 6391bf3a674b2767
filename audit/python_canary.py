"""Runs a job from its submission to its outputs through the Python client."""

import sys
import tempfile
import time
from collections.abc import Callable
from datetime import timedelta
from pathlib import Path

from api import Client, Json

sys.path.append(str(Path(__file__).parent.parent / "clients" / "python"))
import umbra


def convert_spec(spec: Json) -> umbra.TaskSpec:
    return umbra.TaskSpec(
        power_watts=spec["powerWatts"],
        duration=timedelta(seconds=10),
        max_duration=timedelta(seconds=1000),
        deadline=timedelta(hours=1),
        state_bytes=spec["stateBytes"],
        memory_bytes=spec["memoryBytes"],
        labels=spec["labels"],
        **spec["exec"],
    )


def run_python_canary(recording: Client, tenant: str, request: Json, is_running: Callable[[], bool]) -> None:
    """Records the submission, the watched revisions, the outputs and the log, or else the client's error."""
    record_event, request_id = recording.recorder.record_event, request["requestId"]
    key, start, token = (tenant, request_id), time.time(), recording.tokens[tenant]
    client = umbra.Client(recording.config["endpoints"], recording.ca_path, token)
    revisions: list[int] = []
    try:
        with client, client.watch(request_ids=[request_id]) as watch, tempfile.TemporaryDirectory() as directory:
            task = client.submit(request_id, convert_spec(request["spec"]))
            call = {"tenant": tenant, "method": "TaskService/SubmitTask", "transport": "python", "request": request}
            record_event("call", start=start, **call, code="ok", response={"task": task.message})
            for batch in watch.iterate_batches():
                revisions += [task.revision for task in batch]
                if not is_running() or any(task.state.is_final for task in batch):
                    break
            outputs = {path.name: path.read_text() for path in client.download_outputs(request_id, directory)}
            log = b"".join(data for _, data in client.read_logs(request_id)).decode()
            record_event("results", start=start, key=key, outputs=outputs, log=log, is_final=False)
    except umbra.UmbraError as error:
        if error.code != "unauthenticated" or token == recording.tokens[tenant]:  # Otherwise its key was retired.
            record_event("stream_error", method="PythonClient", key=key, code=error.code, message=str(error))
    record_event("python_watch", case=key, actual=revisions, expected=list(range(1, len(revisions) + 1)))
