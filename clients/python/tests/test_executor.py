"""The executor, the calls on artifacts and requirements, against the cluster of $UMBRA_CONFIG."""

import os
import subprocess
import sys
import tempfile
import unittest
import uuid
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any
from unittest import mock

import umbra

PROGRAM = """
import umbra
def compute_square(number):
    return number * number
if __name__ == "__main__":
    with umbra.Client.from_config() as client, umbra.Executor(client, power_watts=50) as executor:
        print(list(executor.map(compute_square, range(4))))
"""

# It has a module with the name of one of the standard library, and edits both of its modules.
EDITING_PROGRAM = """
import pathlib, sys, umbra
FACTOR = int(sys.argv[1])
def scale(number):
    return FACTOR * number
if __name__ == "__main__":
    import late, statistics
    with umbra.Client.from_config() as client, umbra.Executor(client, max_workers=1, power_watts=50) as executor:
        futures = [executor.submit(statistics.mean, [1, 2]) for _ in range(2)]
        for module in (late, statistics):
            pathlib.Path(module.__file__).write_text("def mean(values): return 'edited'")
        futures += [executor.submit(statistics.mean, [1, 2]), executor.submit(sorted, [1, 2], key=scale)]
        print([future.result() for future in futures])
        print(executor.submit(late.mean, [1, 2]).result())
"""

# The job has its own copy of the library, with a data file beside it.
LIBRARY_PROGRAM = """
import pathlib, sys, umbra
sys.path += ["lib", "/umbra/inputs/lib"]
import calibration
def call(function):
    return function()
if __name__ == "__main__":
    del __spec__  # As under the debugger.
    with umbra.Client.from_config() as client:
        inputs = {path: client.upload(path) for path in ("lib/calibration.py", "lib/band.offset")}
        with umbra.Executor(client, power_watts=50, inputs=inputs) as executor:
            print(executor.submit(call, calibration.count_offsets).result())
            pathlib.Path(calibration.__file__).write_text("def count_offsets(): return 'reloaded'")
            calibration.__spec__.loader.exec_module(calibration)
            print(executor.submit(calibration.count_offsets).result())
"""

POOL_PROGRAM = """
import multiprocessing, umbra
class BandError(Exception):
    def __init__(self, band, limit):
        super().__init__(f"band {band} exceeds {limit}")
def double(number):
    return 2 * number
def use_pool(function):
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        return pool.map_async(function, [1]).get(60) + pool.map_async(double, [2]).get(60)
def fail():
    raise BandError(9, 8)
if __name__ == "__main__":
    from pixels import invert
    with umbra.Client.from_config() as client, umbra.Executor(client, power_watts=400) as executor:
        futures = [executor.submit(use_pool, invert), executor.submit(fail)]
        print(futures[0].result(), repr(futures[1].exception()))
"""


class ExecutorTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(umbra.Client.from_config())
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def test_failed_job_keeps_files_and_is_requeued_with_more_state(self) -> None:
        spec = umbra.TaskSpec(
            power_watts=50,
            duration=timedelta(minutes=1),
            deadline=timedelta(hours=1),
            command=["sh", "-c", "echo begun >job.log; head -c 2M /dev/zero >data"],
            state_bytes=10**6,
            max_attempts=3,
            retry_exit_codes=[75],
            retry_backoff=timedelta(seconds=1),
            failure_paths=["*.log"],
            group="cramped",
        )
        self.client.submit("cramped", spec)
        self.assertEqual(self.client.wait("cramped").message["failedAttempts"], 1)
        paths = self.client.download_failure_files("cramped", self.directory)
        self.assertEqual([path.read_text() for path in paths], ["begun\n"])

        report = replace(spec, command=["true"], depends_on=["cramped"], min_succeeded_fraction=0)
        self.client.submit("report", report)
        self.assertEqual(self.client.wait("report").message["failedDependencies"], ["cramped"])

        self.client.requeue("cramped", state_bytes=10**7)

        self.assertEqual(self.client.wait("cramped").state, umbra.TaskState.SUCCEEDED)

    @unittest.skipUnless(Path("/usr/bin/python3").exists() or os.environ.get("CI") == "true", "jobs have no Python")
    def test_function_of_main_module_runs_as_tasks(self) -> None:
        (script := self.directory / "squares.py").write_text(PROGRAM)
        environment = os.environ | {"PYTHONPATH": str(Path(umbra.__file__).parents[1])}
        self.assertEqual(subprocess.check_output([sys.executable, script], env=environment), b"[0, 1, 4, 9]\n")
        with umbra.Executor(self.client) as executor:
            self.assertIsInstance(executor.submit(int, "text").exception(), ValueError)
            self.assertIsNone(executor.submit(os.chdir, "/tmp").result())
        with umbra.Executor(self.client, duration=timedelta(days=2)) as executor:
            self.assertEqual(executor.submit(abs, -1).result(), 1)

    @unittest.skipUnless(Path("/usr/bin/python3").exists() or os.environ.get("CI") == "true", "jobs have no Python")
    def test_tasks_run_the_code_that_was_submitted(self) -> None:
        (script := self.directory / "editing.py").write_text(EDITING_PROGRAM)
        for name in ("late.py", "statistics.py"):
            (self.directory / name).write_text("def mean(values): return 'own'")
        environment = os.environ | {"PYTHONPATH": str(Path(umbra.__file__).parents[1])}

        output = subprocess.check_output([sys.executable, script, "-1"], env=environment, text=True)

        results, late_result = output.splitlines()
        self.assertEqual(results, "['own', 'own', 'own', [2, 1]]")
        self.assertEqual(late_result, "own")

    @unittest.skipUnless(Path("/usr/bin/python3").exists() or os.environ.get("CI") == "true", "jobs have no Python")
    def test_job_keeps_its_own_copy_of_a_library_until_that_is_reloaded(self) -> None:
        (library := self.directory / "lib").mkdir()
        (library / "band.offset").write_text("5")
        (library / "calibration.py").write_text(
            "import pathlib\ndef count_offsets(): return len(list(pathlib.Path(__file__).parent.glob('*.offset')))"
        )
        (script := self.directory / "survey.py").write_text(LIBRARY_PROGRAM)
        environment = os.environ | {"PYTHONPATH": str(Path(umbra.__file__).parents[1])}

        output = subprocess.check_output([sys.executable, script], cwd=self.directory, env=environment, text=True)

        self.assertEqual(output, "1\nreloaded\n")

    @unittest.skipUnless(Path("/usr/bin/python3").exists() or os.environ.get("CI") == "true", "jobs have no Python")
    def test_call_spawns_processes_and_raises_any_exception(self) -> None:
        (self.directory / "pixels.py").write_text("def invert(number): return -number")
        (script := self.directory / "pool.py").write_text(POOL_PROGRAM)
        environment = os.environ | {"PYTHONPATH": str(Path(umbra.__file__).parents[1])}

        output = subprocess.check_output([sys.executable, script], env=environment, text=True)

        self.assertRegex(output, r"^\[-1, 4\] RuntimeError.*BandError.*band 9 exceeds 8")

    def test_keywords_override_tenant_defaults(self) -> None:
        def update_defaults(defaults: dict[str, object]) -> None:
            request = {"defaults": defaults, "updateMask": "powerWatts,duration,stateBytes"}
            self.client._transport.call("TenantService/UpdateRunDefaults", request)

        self.addCleanup(update_defaults, {})
        update_defaults({"powerWatts": 70, "duration": "90s", "stateBytes": "5000000"})

        spec = self.submit_call(power_watts=40)
        self.assertEqual((spec["powerWatts"], spec["duration"], spec["stateBytes"]), (40, "90s", "5000000"))
        self.assertEqual(self.submit_call(max_duration=timedelta(hours=1))["duration"], "90s")
        self.assertEqual(self.submit_call(max_duration=timedelta(minutes=1))["duration"], "60s")

    def test_defaults_follow_other_keywords(self) -> None:
        self.assertEqual(self.submit_call(max_duration=timedelta(minutes=1))["duration"], "60s")
        for start in (timedelta(days=2), datetime.now(UTC) + timedelta(days=2)):
            spec = self.submit_call(earliest_start=start)
            window = datetime.fromisoformat(spec["deadline"]) - datetime.fromisoformat(spec["earliestStart"])
            self.assertEqual(window, timedelta(days=1, minutes=10))
        platforms = [{"cellClasses": [{}, {"devices": {"kind": "gpu", "powerWatts": 300}}]}]
        with mock.patch.object(self.client, "list_platforms", return_value=platforms):
            self.assertEqual(self.submit_call(resources={"gpu": 2})["powerWatts"], 700)

    def submit_call(self, **spec_fields: Any) -> Any:
        """Return the spec of a call. No cell has its label, so the task is rejected, and the cells need no Python."""
        group = f"call-{uuid.uuid4().hex}"
        with umbra.Executor(self.client, requirements={"sensor": "x"}, group=group, **spec_fields) as executor:
            executor.submit(abs, -1)
        (task,) = self.client.list_tasks(group=group)
        return task.message["spec"]

    def test_output_paths_are_refused(self) -> None:
        with self.assertRaisesRegex(TypeError, "output_paths"):
            umbra.Executor(self.client, output_paths=["result"])

    def test_unmet_requirements_fail_the_future(self) -> None:
        self.assertEqual(self.client.list_platforms()[0]["cellClasses"][0]["labels"]["network"], "false")
        for executor in (
            umbra.Executor(self.client, requirements={"network": "true"}),
            umbra.Executor(self.client, resources={"gpu": 0.5}),
        ):
            with executor, self.assertRaisesRegex(RuntimeError, "required labels"):
                executor.submit(abs, -1).result()

    def test_artifact_is_listed_downloaded_and_deleted(self) -> None:
        content = os.urandom(3_000_000)
        (self.directory / "scene").write_bytes(content)
        name = self.client.upload(self.directory / "scene", "listed-scene")
        self.assertEqual(self.client.list_artifacts()[name], len(content))
        self.assertEqual(self.client.download_artifact(name, self.directory / "copy").read_bytes(), content)
        self.client.delete_artifact(name)
        self.assertNotIn(name, self.client.list_artifacts())
