"""Disturbances that need only the API: changes of limits, forecasts, drains, failing cells and floods."""

import contextlib
import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from api import OPERATOR, CallError, Json
from history import FLOODING_TENANT, GRACE_SECONDS, parse_time
from workload import Workload, format_time

FLOOD_SECONDS = 8
FLOOD_STREAM_COUNT = 5
MAX_BATCH_SIZE = 4096
NOTICE_SECONDS = GRACE_SECONDS + 2


def list_fault_names(player: type) -> list[str]:
    return [name.removeprefix("inject_") for name in dir(player) if name.startswith("inject_")]


class Disturber:
    """Each method named inject_* ends with the nominal limits and every cell in service."""

    def __init__(self, workload: Workload, seed: int) -> None:
        self.workload, self.client, self.random = workload, workload.client, random.Random(seed)
        self.platforms = workload.platforms

    def change_limit(self, platforms: list[str], change: Json) -> float:
        """Returns the time at which the change starts."""
        request = {"targets": platforms, **change}
        return parse_time(self.client.call_with_retries(OPERATOR, "SimulatorService/InjectLimit", request)["startTime"])

    def set_limit(self, platforms: list[str], factor: float) -> None:
        start = self.change_limit(platforms, {"powerFactor": factor, "heatFactor": 1})
        self.client.recorder.record_event("limit", start=start, platforms=platforms, factor=factor)

    @contextlib.contextmanager
    def cut_below_safety_share(self) -> Iterator[None]:
        self.set_limit(self.platforms, 0.05)
        start = time.time()
        yield
        self.client.recorder.record_event("full_cut", start=start)
        self.set_limit(self.platforms, 1)

    def play_forecast(self, announced_factor: float, true_factor: float, ramp_seconds: int) -> None:
        platforms = self.random.sample(self.platforms, (len(self.platforms) + 1) // 2)
        change = {"powerFactor": true_factor, "forecastPowerFactor": announced_factor}
        start = self.change_limit(platforms, change | {"notice": f"{NOTICE_SECONDS}s", "ramp": f"{ramp_seconds}s"})
        end = start + ramp_seconds
        self.client.recorder.record_event(
            "forecast", start=start, end=end, platforms=platforms, factor=announced_factor
        )
        self.client.recorder.record_event("limit", start=end, platforms=platforms, factor=true_factor)
        time.sleep(NOTICE_SECONDS + ramp_seconds + GRACE_SECONDS + 1)
        self.set_limit(platforms, 1)

    def inject_forecast_ramp(self) -> None:
        self.play_forecast(0.5, 0.5, ramp_seconds=3)

    def inject_wrong_forecast(self) -> None:
        self.play_forecast(0.8, 0.35, ramp_seconds=0)

    def inject_full_cut(self) -> None:
        with self.cut_below_safety_share():
            time.sleep(GRACE_SECONDS + 2)

    def oscillate_limits(self) -> None:
        for factor in (0.7, 1, 0.7, 1, 0.7):
            self.set_limit(self.platforms, factor)
            time.sleep(1.5)

    def inject_oscillation(self) -> None:
        self.oscillate_limits()
        self.set_limit(self.platforms, 1)

    def inject_heat_ramp(self) -> None:
        self.change_limit(self.platforms, {"heatFactor": 0.4, "ramp": "4s"})
        time.sleep(4 + GRACE_SECONDS + 1)
        self.set_limit(self.platforms, 1)

    def inject_degrade_cell(self) -> None:
        cell = self.random.choice(self.workload.cells)
        for is_degraded in (True, False):
            request = {"cell": cell, "degraded": is_degraded}
            self.client.call_with_retries(OPERATOR, "SimulatorService/InjectHealth", request)
            time.sleep(3)

    def inject_abort_drains(self) -> None:
        for name in self.random.choices(self.workload.cells, k=20):
            self.client.call_with_retries(OPERATOR, "FleetService/DrainCell", {"cell": name})
            time.sleep(self.random.uniform(0, 0.3))
            self.client.call_with_retries(OPERATOR, "FleetService/RestoreCell", {"cell": name})

    def inject_maintenance(self) -> None:
        """The second window starts too soon for its drain to begin on time."""
        for cell, notice_seconds in zip(self.random.sample(self.workload.cells, 2), (13, 4), strict=True):
            window = {"start": format_time(notice_seconds), "end": format_time(notice_seconds + 6)}
            requested = time.time()
            self.client.call_with_retries(
                OPERATOR, "FleetService/ScheduleMaintenance", {"cell": cell, "window": window}
            )
            start, end = max(time.time(), parse_time(window["start"])), parse_time(window["end"])
            self.client.recorder.record_event("maintenance", cell=cell, requested=requested, start=start, end=end)
        time.sleep(20)

    def inject_evacuate_to_hot_cells(self) -> None:
        """Every cell is short of heat, which the transfers from two failing cells also need."""
        cells = self.random.sample(self.workload.cells, 2)
        self.change_limit(self.platforms, {"heatFactor": 0.3})
        time.sleep(GRACE_SECONDS)
        for is_degraded, seconds in ((True, 7), (False, 0)):
            for cell in cells:
                request = {"cell": cell, "degraded": is_degraded}
                self.client.call_with_retries(OPERATOR, "SimulatorService/InjectHealth", request)
            time.sleep(seconds)
        self.set_limit(self.platforms, 1)

    def start_slot_move(self) -> None:
        """Gives a shard more platforms, without cells, so that it becomes the home of more slots."""
        shards = self.client.call_with_retries(OPERATOR, "ClusterService/GetCluster", {})["shards"]
        shard = min((shard for shard in shards if "platforms" in shard), key=lambda shard: shard.get("slotCount", 0))
        for _ in range(sum(len(shard.get("platforms", [])) for shard in shards) // 3):
            request = {"platform": f"empty{self.random.getrandbits(32)}", "shard": shard.get("shard", 0)}
            self.client.call_with_retries(OPERATOR, "ClusterService/AddPlatform", request)
        self.client.call_with_retries(OPERATOR, "ClusterService/RebalanceSlots", {})

    def inject_move_slots(self) -> None:
        for _ in range(2):
            self.start_slot_move()
            time.sleep(3)

    def inject_flood(self) -> None:
        """One tenant fills the queues with copies of its requests, without backoff, while every limit is cut."""
        start = time.time()

        def send_copies(caller: str) -> None:
            while time.time() < start + FLOOD_SECONDS:
                requests = [self.workload.build_filler() | {"tenant": FLOODING_TENANT} for _ in range(4)]
                with contextlib.suppress(CallError):
                    self.workload.grpc_client.submit_on_stream(caller, requests, MAX_BATCH_SIZE)

        with ThreadPoolExecutor(2 * FLOOD_STREAM_COUNT) as pool:
            # Flow control holds a tenant's streams back. An operator's reach the shard's queue, which refuses them.
            senders = [pool.submit(send_copies, caller) for caller in [FLOODING_TENANT, OPERATOR] * FLOOD_STREAM_COUNT]
            time.sleep(1)
            self.set_limit(self.platforms, 0.6)
            for sender in senders:
                sender.result()
        self.client.recorder.record_event("flood", start=start)
        self.set_limit(self.platforms, 1)
