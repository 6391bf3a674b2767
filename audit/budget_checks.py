"""The promises about limits, forecasts, quotas and what a reservation grants."""

import bisect
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import groupby, pairwise
from typing import NamedTuple

from api import Json
from history import (
    CAPPED_ENERGY_WATT_HOURS,
    CAPPED_POWER_WATTS,
    CAPPED_TASK_COUNT,
    CAPPED_TENANTS,
    COUNT_TENANT,
    ENERGY_TENANT,
    GRACE_SECONDS,
    NOMINAL_POWER_WATTS,
    History,
    Key,
    Violations,
    get_key,
    get_number,
    get_platform,
    get_profile,
    is_finished,
    parse_time,
)

RESOURCES = ("power", "heat")
WATT_TOLERANCE = 0.001
MAX_JOB_COUNT = 512
# The leaders' clocks of two shards may differ by this much.
CLOCK_TOLERANCE_SECONDS = 0.5
# A lease keeps its power for this long after a reservation has taken its quota.
LEASE_STOP_SECONDS = 1


def list_reservations(task: Json) -> list[tuple[str, list[Json]]]:
    move = task.get("move", {})
    return [
        (task.get("cell", ""), task.get("reservation", [])),
        (move.get("targetCell", ""), move.get("reservation", [])),
    ]


def get_limit_at(cell: Json, resource: str, time: float) -> float:
    steps = cell["timeline"]
    index = bisect.bisect_right(steps, time, key=lambda step: parse_time(step["start"]))
    return float(steps[max(0, index - 1)].get(f"{resource}LimitWatts", 0))


def find_excesses(cell: Json, segments: list[Json], resource: str, now: float) -> Iterator[str]:
    """Sweeps over the times from now on at which a reservation or a limit of cell changes."""
    changes = [(max(now, parse_time(step["start"])), 0.0) for step in cell["timeline"]]
    for segment in segments:
        watts = segment.get(f"{resource}Watts", 0)
        changes += [(max(now, parse_time(segment["start"])), watts), (max(now, parse_time(segment["end"])), -watts)]
    reserved = 0.0
    for time, simultaneous in groupby(sorted(changes), key=lambda change: change[0]):
        reserved += sum(watts for _, watts in simultaneous)
        if reserved > WATT_TOLERANCE:
            budget = get_limit_at(cell, resource, time) - cell.get(f"safety{resource.title()}Watts", 0)
            if reserved > budget + WATT_TOLERANCE:
                yield f"{reserved} W of {resource} after {time - now:.3f} s, of {budget} W"


def check_committed_budgets(history: History) -> Violations:
    """P2: after each commit, the reservations of each cell that it touched fit its limits, now and in the forecast."""
    cells: dict[str, Json] = {}
    tasks: dict[Key, Json] = {}
    reservations: dict[str, dict[Key, list[Json]]] = defaultdict(dict)
    for commit in history.commits[0]:
        touched = {cell["name"] for cell in commit.get("cells", [])}
        # A cell has no timeline, and no budget, before its first publication.
        cells |= {cell["name"]: {"timeline": [{"start": commit["time"]}]} | cell for cell in commit.get("cells", [])}
        for task in commit.get("tasks", []):
            for name, _ in list_reservations(tasks.get(get_key(task), {})):
                reservations[name].pop(get_key(task), None)
            tasks[get_key(task)] = task
            for name, segments in list_reservations(task):
                if segments:
                    reservations[name].setdefault(get_key(task), []).extend(segments)
                    touched.add(name)
        for name in touched & cells.keys():
            segments = [segment for profile in reservations[name].values() for segment in profile]
            for resource in RESOURCES:
                for excess in find_excesses(cells[name], segments, resource, parse_time(commit["time"])):
                    yield f"{name}: commit {commit['sequence']} reserves {excess}"


def check_forecasts(history: History) -> Violations:
    """P2: a forecast that had 5 s of notice is in each cell's timeline before the change starts, outside an outage."""
    for forecast in history.events["forecast"]:
        if history.is_in_outage(forecast["start"]):
            continue
        earlier = [commit for commit in history.commits[0] if parse_time(commit["time"]) < forecast["start"] - 0.5]
        cells = {cell["name"]: cell for commit in earlier for cell in commit.get("cells", [])}
        for platform in set(forecast["platforms"]) - {cell["platform"] for cell in cells.values()}:
            yield f"{platform}: no cell changed before {forecast['start']}"
        for cell in (cell for cell in cells.values() if cell["platform"] in forecast["platforms"]):
            limit = get_limit_at(cell, "power", forecast["end"] + 0.01)
            if limit > NOMINAL_POWER_WATTS * forecast["factor"] + WATT_TOLERANCE:
                yield f"{cell['name']}: the timeline has {limit} W at {forecast['end']}, factor={forecast['factor']}"


class Reading(NamedTuple):
    """A meter's sample of one resource, in watts. It holds from start until end."""

    start: float
    end: float
    limit: float
    load: float


class Meters:
    """The true limits and loads, from the simulator's samples and the injected changes."""

    def __init__(self, history: History) -> None:
        self._limit_events = history.events["limit"]
        self.readings: dict[tuple[str, str], list[Reading]] = defaultdict(list)
        current: dict[str, Json] = {}
        for event in history.events["meters"]:
            for sample in event["samples"]:
                if sample["cell"] in current:
                    self._add_readings(current[sample["cell"]], get_sample_time(sample))
                current[sample["cell"]] = sample
            if not event["samples"]:  # The stream has ended.
                self._end_samples(current)
        self._end_samples(current)

    def _end_samples(self, current: dict[str, Json]) -> None:
        end = max(map(get_sample_time, current.values()), default=0)
        while current:
            self._add_readings(current.popitem()[1], end)

    def _add_readings(self, sample: Json, end: float) -> None:
        for resource in RESOURCES:
            limit, load = (get_number(sample, f"{resource}{field}Milliwatts") / 1000 for field in ("Limit", ""))
            self.readings[sample["cell"], resource].append(Reading(get_sample_time(sample), end, limit, load))

    def get_highest_limit(self, cell: str, resource: str, start: float, end: float) -> float:
        """Returns the highest true limit from 5 s before start until end, or infinity if it is unknown."""
        start -= GRACE_SECONDS
        readings = self.readings.get((cell, resource), [])
        first, last = (bisect.bisect_right(readings, time, key=lambda reading: reading.start) for time in (start, end))
        window = readings[max(0, first - 1) : last]
        is_covered = first > 0 and window[-1].end >= end and all(a.end == b.start for a, b in pairwise(window))
        limit = max(reading.limit for reading in window) if is_covered else float("inf")
        if resource == "heat":
            return limit
        changes = [event for event in self._limit_events if get_platform(cell) in event["platforms"]]
        factors = [1, *(change["factor"] for change in changes if change["start"] <= start)][-1:]
        factors += [change["factor"] for change in changes if start < change["start"] <= end]
        return float(min(limit, NOMINAL_POWER_WATTS * max(factors)))


def get_sample_time(sample: Json) -> float:
    return get_number(sample, "timeUnixNanos") / 1e9


def check_metered_loads(history: History) -> Violations:
    """P2: metered draw and heat never exceed the highest limit of the last 5 s. Nothing is an excuse."""
    meters = Meters(history)
    if not meters.readings:
        yield "no meter was read"
    for (cell, resource), readings in meters.readings.items():
        for reading in readings:
            if reading.load > reading.limit:
                limit = meters.get_highest_limit(cell, resource, reading.end, reading.end)
                if reading.load > limit + WATT_TOLERANCE:
                    yield f"{cell}: {reading.load} W of {resource} at {reading.end:.3f}, of {limit} W"


def check_limit_cuts(history: History) -> Violations:
    """P2: a cell's totals fit the ledger's limits, which follow the true ones in 5 s of contact, except in outages."""
    meters = Meters(history)
    for call in history.list_method_calls("FleetService/ListCells"):
        for cell in call["response"].get("cells", []):
            for resource in RESOURCES:
                reserved, limit = cell.get(f"reserved{resource.title()}Watts", 0), cell.get(f"{resource}LimitWatts", 0)
                start = history.find_last_contact(cell["name"], call["start"])
                true_limit = meters.get_highest_limit(cell["name"], resource, start, call["time"])
                if limit > true_limit + WATT_TOLERANCE and not history.is_in_outage(call["start"]):
                    yield f"{cell['name']}: a {resource} limit of {limit} W at {call['start']}, but {true_limit} W hold"
                if reserved > limit + WATT_TOLERANCE:
                    yield f"{cell['name']}: {reserved} W of {resource} reserved at {call['start']}, of {limit} W"


def check_stale_telemetry(history: History) -> Violations:
    """A cell whose publication has expired is marked, and held to 65% of its rated limit."""
    return history.find_failed_probes("stale_cell")


def check_cell_capacity(history: History) -> Violations:
    """A cell's reservations fit its storage and its job slots."""
    for call in history.list_method_calls("FleetService/ListCells"):
        for cell in call["response"].get("cells", []):
            is_full = get_number(cell, "reservedStorageBytes") > get_number(cell, "storageBytes")
            if is_full or get_number(cell, "jobCount") > MAX_JOB_COUNT:
                yield f"{cell['name']} is over its capacity at {call['start']}: {cell}"


def get_duration(spec: Json) -> float:
    return float(spec["duration"].removesuffix("s"))


def compute_held_power(task: Json, _: float) -> float:
    return float(task["spec"]["powerWatts"]) if any(segments for _, segments in list_reservations(task)) else 0


def compute_granted_power(task: Json, time: float) -> float:
    """Adds the present power of a lease, which may use the quota of a reserved window until that begins."""
    if task["state"] == "TASK_STATE_PENDING":
        has_begun = any(parse_time(segment["start"]) <= time for segment in task.get("reservation", []))
        return compute_held_power(task, time) if has_begun else 0
    segments = (segment for segment in task.get("lease", []) if parse_time(segment["start"]) <= time)
    leased = sum(segment.get("powerWatts", 0) for segment in segments if time < parse_time(segment["end"]))
    return compute_held_power(task, time) + float(leased)


def compute_held_energy(task: Json, time: float) -> float:
    """Returns the least energy that a task with a reservation can still need at time, in watt-hours."""
    run_time = time - parse_time(task["startedAt"]) if "startedAt" in task else 0
    return compute_held_power(task, time) * max(0, get_duration(task["spec"]) - run_time) / 3600


def check_quotas(history: History) -> Violations:
    """Over all shards, a tenant's reserved power and energy, also for a move, and its live tasks fit its quota."""
    commits = sorted(history.commits[0], key=lambda commit: parse_time(commit["time"]))
    tolerance = CLOCK_TOLERANCE_SECONDS if any(commit.get("shard") for commit in commits) else 0
    quotas: list[tuple[str, int, Callable[[Json, float], float]]] = [
        *((tenant, CAPPED_POWER_WATTS, compute_held_power) for tenant in CAPPED_TENANTS),
        *((tenant, CAPPED_POWER_WATTS, compute_granted_power) for tenant in CAPPED_TENANTS),
        (ENERGY_TENANT, CAPPED_ENERGY_WATT_HOURS, compute_held_energy),
        (COUNT_TENANT, CAPPED_TASK_COUNT, lambda *_: 1),
    ]
    for tenant, quota, compute_amount in quotas:
        tasks: dict[Key, Json] = {}
        excess_start, grace = None, LEASE_STOP_SECONDS if compute_amount is compute_granted_power else 0
        for commit in commits:
            if changed := {get_key(task): task for task in commit.get("tasks", []) if task["tenant"] == tenant}:
                tasks = {key: task for key, task in (tasks | changed).items() if not is_finished(task)}
            elif not excess_start:
                continue
            time = parse_time(commit["time"])
            total = round(sum(compute_amount(task, time) for task in tasks.values()), 4)
            excess_start = (excess_start or time) if total > quota else None
            if excess_start and time >= excess_start + tolerance + grace:
                yield f"{tenant} holds {total} from {excess_start}, with a quota of {quota}"


def check_grants(history: History) -> Violations:
    """A job runs on its platforms, from its earliest start, within its bounds on power, and for its duration."""
    for key, revisions in history.revisions.items():
        spec, last = revisions[0]["spec"], revisions[-1]
        lowest, highest = spec.get("minPowerWatts", spec["powerWatts"]), spec["powerWatts"]
        for task in revisions:
            if get_profile(task) and "platforms" in spec and get_platform(task["cell"]) not in spec["platforms"]:
                yield f"{key}: revision {task['revision']} is on {task['cell']}"
            for segment in get_profile(task):
                if not lowest <= segment.get("powerWatts", lowest) <= highest:
                    yield f"{key}: revision {task['revision']} reserves {segment['powerWatts']} W"
        if "startedAt" not in last:
            continue
        start = parse_time(last["startedAt"])
        if "earliestStart" in spec and start < parse_time(spec["earliestStart"]):
            yield f"{key} started at {last['startedAt']}, before {spec['earliestStart']}"
        if last["state"] == "TASK_STATE_SUCCEEDED" and "synthetic" in spec:
            run_time = parse_time(last["finishedAt"]) - start
            if run_time < get_duration(spec) - CLOCK_TOLERANCE_SECONDS:
                yield f"{key} succeeded after {run_time:.3f} s of {spec['duration']}"
