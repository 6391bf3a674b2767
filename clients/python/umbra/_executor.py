"""A concurrent.futures executor whose calls run as tasks."""

import hashlib
import io
import math
import pickle
import sys
import tempfile
import time
import uuid
import zipfile
from collections.abc import Callable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from datetime import datetime, timedelta
from functools import cache, partial
from pathlib import Path
from typing import Any, ParamSpec, TypeVar

from umbra._client import Client
from umbra._model import TaskSpec, TaskState
from umbra._module_source import pickle_with_sources

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

# The arguments name the modules that were sent along, which replace the job's own unless those are identical.
# As in multiprocessing, the main module runs under another name, so that its guard holds, and sees the same sys.argv.
# A process that the job spawns has no SentModuleFinder, so it gets links in sys.path, and the main module by its file.
JOB_PROGRAM = """
import filecmp, importlib.machinery, importlib.util, os, pickle, sys, traceback
paths = {name: f"/umbra/inputs/umbra-module-{index}.py" for index, name in enumerate(sys.argv[1:])}
call_file = open("/umbra/inputs/umbra-call", "rb")
sys.argv = pickle.load(call_file)
link_directory = "/tmp/umbra-modules"
class SentModuleFinder:
    def find_spec(name, *_):
        path = paths.get("__main__" if name == "__mp_main__" else name)
        own = path and importlib.machinery.PathFinder.find_spec(name, [p for p in sys.path if p != link_directory])
        if own and os.path.isfile(own.origin or "") and filecmp.cmp(own.origin, path, shallow=False):
            return own
        return path and importlib.util.spec_from_file_location(name, path)
sys.path.append("/umbra/inputs/umbra-client.zip")
sys.meta_path.insert(0, SentModuleFinder)
for name in paths.keys() - {"__main__"}:
    sys.modules.pop(name, None)
if "__main__" in paths:
    spec = SentModuleFinder.find_spec("__mp_main__")
    sys.modules["__main__"] = sys.modules["__mp_main__"] = module = importlib.util.module_from_spec(spec)
    module.__spec__ = None
    spec.loader.exec_module(module)
for name in paths.keys() - {"__main__"}:
    if SentModuleFinder.find_spec(name).origin == paths[name]:
        os.makedirs(link_directory, exist_ok=True)
        os.symlink(paths[name], f"{link_directory}/{name}.py")
sys.path.insert(0, link_directory)
try:
    outcome = pickle.dumps((pickle.load(call_file)(), None))
except Exception as error:
    traceback.print_exc()
    try:
        pickle.loads(outcome := pickle.dumps((None, error)))
    except Exception:
        outcome = pickle.dumps((None, RuntimeError(f"the call raised {error!r}, which pickle cannot restore")))
with open("/umbra/state/umbra-outcome", "wb") as file:
    file.write(outcome)
"""


class Executor(ThreadPoolExecutor):
    """Runs each call as a task, up to max_workers at once. The other keywords are fields of TaskSpec,
    and override the defaults of `umbra tenant defaults`.

    Functions, arguments and results must be picklable. The file that defines each function or class in a call
    is sent along, unless it is part of a package or the standard library. The job's image must have all other modules.
    """

    def __init__(self, client: Client, max_workers: int = 64, **spec_fields: Any) -> None:
        super().__init__(max_workers)
        if "output_paths" in spec_fields:
            raise TypeError("an Executor takes no output_paths; return the content from the function")
        fields = read_default_fields(client, spec_fields) | spec_fields
        start = fields.get("earliest_start") or timedelta()
        if isinstance(start, datetime) and start.timestamp() < time.time():
            start = timedelta()
        fields.setdefault("deadline", start + fields["duration"] + timedelta(days=1))
        self._client = client
        self._spec = TaskSpec(command=["python3", "-c", JOB_PROGRAM], **fields)
        sys.modules.setdefault("__mp_main__", sys.modules["__main__"])

    def submit(
        self, fn: Callable[Parameters, Result], /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> Future[Result]:
        call, sources = pickle_with_sources(partial(fn, *args, **kwargs))
        return super().submit(self._run_call, pickle.dumps(sys.argv) + call, sources)

    def _upload_content(self, directory: str, content: bytes) -> str:
        path = Path(directory, f"sha256-{hashlib.sha256(content).hexdigest()}")
        path.write_bytes(content)
        return self._client.upload(path)

    def _run_call(self, call: bytes, sources: dict[str, bytes]) -> Any:
        request_id = f"call-{uuid.uuid4().hex}"
        with tempfile.TemporaryDirectory() as directory:
            inputs = {**self._spec.inputs, "umbra-call": self._upload_content(directory, call)}
            for index, source in enumerate(sources.values()):
                inputs[f"umbra-module-{index}.py"] = self._upload_content(directory, source)
            if sources:
                inputs["umbra-client.zip"] = self._upload_content(directory, archive_client())
            command = [*self._spec.command, *sources]
            spec = replace(self._spec, command=command, inputs=inputs, output_paths=["umbra-outcome"])
            self._client.submit(request_id, spec)
            task = self._client.wait(request_id)
            if task.state != TaskState.SUCCEEDED:
                cause = task.failure or task.decision.reason.message
                raise RuntimeError(f"task {request_id} is {task.state.name}: {cause}")
            self._client.download_outputs(request_id, directory)
            result, error = pickle.loads(Path(directory, "umbra-outcome").read_bytes())
        if error is not None:
            raise error
        return result


def read_default_fields(client: Client, spec_fields: dict[str, Any]) -> dict[str, Any]:
    """Return the fields of TaskSpec that `umbra run` would add to spec_fields: the tenant's, or else built-in ones."""
    defaults = client.get_run_defaults()
    durations = [spec_fields["max_duration"]] if spec_fields.get("max_duration") else []
    if "duration" in defaults:
        durations.append(timedelta(seconds=float(defaults["duration"].removesuffix("s"))))
    return {
        "power_watts": defaults.get("powerWatts", 100) + read_device_watts(client, spec_fields.get("resources", {})),
        "duration": min(durations, default=timedelta(minutes=10)),
        "memory_bytes": int(defaults.get("memoryBytes", 0)) or None,
        "state_bytes": int(defaults.get("stateBytes", 0)) or None,
        "image": defaults.get("image") or None,
    }


def read_device_watts(client: Client, resources: Mapping[str, float]) -> float:
    """Return the draw of the devices in resources, on the cells where it is highest."""
    if not resources:
        return 0
    platforms = client.list_platforms()
    offers = [cells.get("devices", {}) for platform in platforms for cells in platform.get("cellClasses", [])]
    draws = [offer.get("powerWatts", 0) * math.ceil(resources.get(offer.get("kind", ""), 0)) for offer in offers]
    return float(max(draws, default=0))


@cache
def archive_client() -> bytes:
    """Return this package as a ZIP file without timestamps. The script that creates an Executor imports it."""
    content = io.BytesIO()
    with zipfile.ZipFile(content, "w") as archive:
        for path in sorted(Path(__file__).parent.glob("*.py")):
            archive.writestr(zipfile.ZipInfo(f"umbra/{path.name}"), path.read_bytes())
    return content.getvalue()
