"""Gaps of the platforms' ground links and crosslinks, planned or not, with other faults inside them."""

import contextlib
import json
import time
from collections.abc import Iterator
from dataclasses import dataclass, field

from api import OPERATOR, CallError, Json
from cluster import Cluster, wait_until
from history import get_platform
from link_faults import LinkInjector
from programs import WORKER_SCRIPT, ProgramWorkload, compute_undisturbed_result
from workload import TENANTS, format_time

NOTICE_SECONDS = 8
GAP_SECONDS = 24
LINK_BITS_PER_SECOND = 10**9
COHORT_TIMEOUT_SECONDS = 90
WORKER_STEP_COUNT = 40


def equip_fleet(cluster: Cluster) -> None:
    """Restarts the simulator with ideal links, and the agents, which then use those and have the label "parity"."""
    for index, name in enumerate(cluster.agents):
        cluster.processes[name]["argv"] += ["--label", f"parity={index % 2}"]
    fleet = json.loads(cluster.get_flag("simulator", "--fleet")) | {"ground_link": {}, "crosslink": {}}
    socket_path = cluster.directory / "sockets" / "ground-links"
    cluster.processes["simulator"]["argv"] += ["--fleet", json.dumps(fleet), "--link-socket", str(socket_path)]
    cluster.kill_processes(["simulator", *cluster.agents])
    cluster.start_processes(["simulator"])
    if not wait_until(socket_path.exists, 60):
        raise TimeoutError(f"the simulator did not create {socket_path} within 60 s")
    cluster.start_processes(cluster.agents)

    def have_joined() -> bool:
        cells = map(json.loads, cluster.run_command("cell", "list", "--json").stdout.splitlines())
        ready_cells = [cell for cell in cells if cell["state"] == "CELL_STATE_READY" and "parity" in cell["labels"]]
        return len(ready_cells) == len(cluster.agents)

    if not wait_until(have_joined, 60):
        raise TimeoutError("the restarted agents were not ready within 60 s")


def sleep_until(end: float) -> None:
    time.sleep(max(0, end - time.time()))


@dataclass
class Gap:
    platforms: list[str]
    start: float
    end: float
    # The cohort's request IDs, by the name of the job.
    request_ids: dict[str, str] = field(default_factory=dict)

    def format_time(self, offset_seconds: float) -> str:
        return format_time(self.start + offset_seconds - time.time())


class GapInjector(LinkInjector):
    workload: ProgramWorkload

    def plan_gap(self, platforms: list[str], link: str, start: float, end: float) -> None:
        rates = ((start, 0), (end, LINK_BITS_PER_SECOND))
        steps = [{"start": format_time(at - time.time()), "bitsPerSecond": rate} for at, rate in rates]
        for platform in platforms:
            self.client.call_with_retries(OPERATOR, "FleetService/SetLinkPlan", {"platform": platform, link: steps})

    def break_link(self, gap: Gap, kind: str) -> None:
        request = {"link": f"LINK_KIND_{kind}", "platforms": gap.platforms, "down": True}
        request |= {"startTime": gap.format_time(0), "duration": f"{gap.end - gap.start:.3f}s"}
        self.client.call_with_retries(OPERATOR, "SimulatorService/InjectLink", request)

    def build_cohort(self, gap: Gap, prefix: str, workers_result: str) -> dict[str, Json]:
        """Returns the specs of jobs that run across the gap or start in it, by name."""

        def build_spec(name: str, job: str, start_offset_seconds: float | None, **fields: object) -> Json:
            spec = self.workload.build_canary_spec(TENANTS[0], f"{prefix}-{name}", job)
            spec |= {"priority": "PRIORITY_CRITICAL", "platforms": gap.platforms, "group": prefix}
            if start_offset_seconds is not None:
                spec["earliestStart"] = gap.format_time(start_offset_seconds)
            return spec | fields

        specs = {
            "running": build_spec("running", "local", None, duration="30s"),
            "calling": build_spec("calling", "chain", None),
            "local": build_spec("local", "local", 2),
            "fold": build_spec("fold", "fold", 3),
            "overrun": build_spec("overrun", "fold", 1, duration="1s", maxDuration=None),
            "synthetic": build_spec("synthetic", "synthetic", 2),
            "updated": build_spec("updated", "local", 6),
            "cancelled": build_spec("cancelled", "local", 6),
            "punctual": build_spec("punctual", "fold", 2, deadline=gap.format_time(GAP_SECONDS - 4)),
            "consumer": build_spec("consumer", "local", None, inputs=[{"task": f"{prefix}-fold"}]),
        }
        specs["running"]["labels"]["step_count"] = specs["running"]["exec"]["env"]["STEP_COUNT"] = "60"
        for name in ("cancelled", "punctual"):
            specs[name]["labels"]["role"] = name
        workers = self.workload.build_program_spec("workers-local", WORKER_SCRIPT, 20, [workers_result])
        environment = {"PROGRAM": "explicit", "STEP_COUNT": str(WORKER_STEP_COUNT), "STEP_SECONDS": "0.3"}
        workers["exec"]["env"] = environment | {"CHECKPOINT": "umbra job checkpoint --local"}
        specs["workers"] = build_spec("workers", "synthetic", 1, synthetic=None) | workers
        specs["workers"]["priority"] = "PRIORITY_CRITICAL"
        return specs

    @contextlib.contextmanager
    def play_gap(
        self, platform_count: int = 1, plan_offsets: tuple[int, int] | None = (0, 0), **facts: bool
    ) -> Iterator[Gap]:
        """Enters its block in the middle of a gap of the ground link, and waits for a cohort of jobs afterwards.

        The planned start and end differ from the true ones by plan_offsets, in seconds. The checks read facts:
        is_undisturbed means that no other fault falls into the gap, and keeps_jobs that none takes a job from its disk.
        """
        # The first call runs the program, which can take longer than the notice.
        workers_result = compute_undisturbed_result("explicit", WORKER_STEP_COUNT)
        start = time.time() + NOTICE_SECONDS
        gap = Gap(self.random.sample(self.platforms, platform_count), start, start + GAP_SECONDS)
        if plan_offsets:
            self.plan_gap(gap.platforms, "groundLink", gap.start + plan_offsets[0], gap.end + plan_offsets[1])
        self.break_link(gap, "GROUND")
        prefix = f"gap-{next(self.workload.request_numbers)}"
        for name, spec in self.build_cohort(gap, prefix, workers_result).items():
            gap.request_ids[name] = f"{prefix}-{name}"
            self.workload.submit_task(TENANTS[0], gap.request_ids[name], spec)
        sleep_until(gap.start + 3)
        self.client.call_with_retries(TENANTS[0], "TaskService/CancelTask", {"requestId": gap.request_ids["cancelled"]})
        update = {"requestId": gap.request_ids["updated"], "changes": {"deadline": format_time(4000)}}
        with contextlib.suppress(CallError):
            self.client.call_once(TENANTS[0], "TaskService/UpdateTask", update)
        sleep_until(gap.start + GAP_SECONDS / 3)
        yield gap
        sleep_until(gap.end)
        keys = {(TENANTS[0], request_id) for request_id in gap.request_ids.values()}
        has_finished = wait_until(lambda: not keys & self.workload.live_keys, COHORT_TIMEOUT_SECONDS)
        self.client.recorder.record_event(
            "gap", start=gap.start, end=gap.end, platforms=gap.platforms, keys=sorted(keys),
            is_planned=plan_offsets == (0, 0), has_finished=has_finished, **facts,
        )  # fmt: skip
        for platform in gap.platforms:
            self.client.call_with_retries(OPERATOR, "FleetService/SetLinkPlan", {"platform": platform})

    def list_agents(self, gap: Gap) -> list[str]:
        return [name for name in self.cluster.agents if get_platform(name) in gap.platforms]

    def choose_busy_agent(self, gap: Gap) -> str:
        request = {"requestId": gap.request_ids[self.random.choice(["running", "local", "workers"])]}
        task = self.client.call_with_retries(TENANTS[0], "TaskService/GetTask", request)["task"]
        return str(task.get("cell") or self.list_agents(gap)[0])

    def inject_gap(self) -> None:
        with self.play_gap(is_undisturbed=True, keeps_jobs=True):
            pass

    def inject_gap_of_every_platform(self) -> None:
        with self.play_gap(len(self.platforms), is_undisturbed=True, keeps_jobs=True):
            pass

    def inject_gap_without_plan(self) -> None:
        with self.play_gap(plan_offsets=None):
            pass

    def inject_gap_longer_than_planned(self) -> None:
        with self.play_gap(plan_offsets=(2, -8), keeps_jobs=True):
            pass

    def inject_gap_shorter_than_planned(self) -> None:
        with self.play_gap(plan_offsets=(-2, 10), keeps_jobs=True):
            pass

    def inject_gap_with_cut(self) -> None:
        with self.play_gap(keeps_jobs=True) as gap:
            self.set_limit(gap.platforms, 0.05)
            time.sleep(7)
            self.set_limit(gap.platforms, 0.15)
            sleep_until(gap.end + 7)
            self.set_limit(gap.platforms, 1)

    def inject_gap_with_failover(self) -> None:
        with self.play_gap(is_undisturbed=True, keeps_jobs=True):
            self.inject_kill_servers()

    def inject_gap_with_agent_restarts(self) -> None:
        with self.play_gap(keeps_jobs=True) as gap:
            for _ in range(2):
                start = time.time()
                self.restart_processes(self.list_agents(gap), 0)
                self.client.recorder.record_event("agent_kill", start=start)
                time.sleep(5)

    def inject_gap_with_agent_rollback(self) -> None:
        with self.play_gap() as gap:
            self.replace_data([self.choose_busy_agent(gap)], self.cluster.roll_back_data)

    def inject_gap_with_agent_wipe(self) -> None:
        with self.play_gap() as gap:
            self.replace_data([self.choose_busy_agent(gap)], self.cluster.wipe_data)

    def inject_gap_with_drain(self) -> None:
        with self.play_gap(keeps_jobs=True) as gap:
            request = {"cell": self.choose_busy_agent(gap)}
            self.client.call_with_retries(OPERATOR, "FleetService/DrainCell", request)
            sleep_until(gap.end + 8)
            self.client.call_with_retries(OPERATOR, "FleetService/RestoreCell", request)

    def inject_gap_with_failing_cell(self) -> None:
        """The cell degrades, dies until after the contact, and then returns with its disk."""
        with self.play_gap() as gap:
            cell = self.choose_busy_agent(gap)
            self.client.call_with_retries(OPERATOR, "SimulatorService/InjectHealth", {"cell": cell, "degraded": True})
            time.sleep(6)
            self.restart_processes([cell], gap.end + self.random.choice([0, 15]) - time.time())
            self.client.call_with_retries(OPERATOR, "SimulatorService/InjectHealth", {"cell": cell})

    def inject_gaps_in_turn(self) -> None:
        """No two platforms are in contact at once, and no plan says so. The ledger estimates the later gaps."""
        contact_seconds = 7
        period_seconds = (contact_seconds + 1) * len(self.platforms)
        request = {"link": "LINK_KIND_GROUND", "duration": f"{4 * period_seconds}s"}
        request |= {"gap": f"{period_seconds - contact_seconds}s", "gapPeriod": f"{period_seconds}s"}
        self.client.call_with_retries(OPERATOR, "SimulatorService/InjectLink", request)
        time.sleep(4 * period_seconds)

    def inject_gap_of_crosslink(self) -> None:
        """The platform has its ground link, and one of its cells is drained."""
        start = time.time() + 3
        gap = Gap(self.random.sample(self.platforms, 1), start, start + GAP_SECONDS)
        self.plan_gap(gap.platforms, "crosslink", gap.start, gap.end)
        self.break_link(gap, "CROSSLINK")
        sleep_until(gap.start + 3)
        request = {"cell": self.random.choice(self.list_agents(gap))}
        self.client.call_with_retries(OPERATOR, "FleetService/DrainCell", request)
        sleep_until(gap.end)
        self.client.call_with_retries(OPERATOR, "FleetService/RestoreCell", request)
        self.client.call_with_retries(OPERATOR, "FleetService/SetLinkPlan", {"platform": gap.platforms[0]})
