"""Typed views of the API's JSON, which omits zeros and sends 64-bit integers as strings."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from enum import StrEnum
from typing import Any, Self

Message = dict[str, Any]


class Priority(StrEnum):
    BATCH = "PRIORITY_BATCH"
    STANDARD = "PRIORITY_STANDARD"
    CRITICAL = "PRIORITY_CRITICAL"


class CheckpointMode(StrEnum):
    """The states from which a job may resume."""

    EXPLICIT = "CHECKPOINT_MODE_EXPLICIT"
    """Those of its own calls, or its start in an empty directory."""
    AUTOMATIC = "CHECKPOINT_MODE_AUTOMATIC"
    """Its files at any instant. The program must be crash-safe."""
    PROCESS = "CHECKPOINT_MODE_PROCESS"
    """Its memory, threads, descriptors and files at any instant. The program need do nothing."""


class Outcome(StrEnum):
    ACCEPTED = "OUTCOME_ACCEPTED"
    ACCEPTED_WITH_CHANGES = "OUTCOME_ACCEPTED_WITH_CHANGES"
    DEFERRED = "OUTCOME_DEFERRED"
    REJECTED = "OUTCOME_REJECTED"
    NEEDS_APPROVAL = "OUTCOME_NEEDS_APPROVAL"


class TaskState(StrEnum):
    PENDING = "TASK_STATE_PENDING"
    RUNNING = "TASK_STATE_RUNNING"
    SUSPENDED = "TASK_STATE_SUSPENDED"
    MOVING = "TASK_STATE_MOVING"
    SUCCEEDED = "TASK_STATE_SUCCEEDED"
    FAILED = "TASK_STATE_FAILED"
    CANCELLED = "TASK_STATE_CANCELLED"
    REJECTED = "TASK_STATE_REJECTED"

    @property
    def is_final(self) -> bool:
        return self in (TaskState.SUCCEEDED, TaskState.FAILED, TaskState.CANCELLED, TaskState.REJECTED)


def parse_time(text: str | None) -> datetime | None:
    return datetime.fromisoformat(text) if text else None


def format_time(name: str, value: datetime | timedelta | None, origin: datetime) -> str | None:
    """Return the API's form of a time. A timedelta counts from origin."""
    if isinstance(value, timedelta):
        value = origin + value
    if value is not None and value.utcoffset() is None:
        raise ValueError(f"{name} is {value}, expected a datetime with a time zone")
    return None if value is None else value.astimezone(UTC).isoformat().replace("+00:00", "Z")


def omit_unset(message: Message) -> Message:
    """Return message without null or empty fields. A server refuses a field that it does not know, even if unset."""
    return {name: value for name, value in message.items() if value not in (None, [], {})}


def format_duration(value: timedelta | None) -> str | None:
    return None if value is None else f"{value.total_seconds():.6f}s"


def list_strings(name: str, values: Sequence[str]) -> list[str]:
    """Return values as a list. A str is a Sequence[str] too, but would become a list of characters."""
    if isinstance(values, str):
        raise TypeError(f"{name} is the str {values!r}, expected a list of str")
    return list(values)


@dataclass(frozen=True, kw_only=True)
class TaskSpec:
    """A job and its needs. It has either a command or synthetic=True.

    A time given as a timedelta counts from the creation of the spec, so submitting one spec again is a retry.
    dataclasses.replace creates a new spec. A spec keeps its own copy of each list and mapping.
    """

    power_watts: float
    duration: timedelta
    deadline: datetime | timedelta
    command: Sequence[str] = ()
    env: Mapping[str, str] = field(default_factory=dict)
    secrets: Mapping[str, str] = field(default_factory=dict, repr=False)
    """Environment variables that only the job sees."""
    image: str | None = None
    """The name of an uploaded OCI image archive to run the job in."""
    synthetic: bool = False
    dirty_fraction: float | None = None
    min_power_watts: float | None = None
    heat_watts: float | None = None
    priority: Priority | None = None
    state_bytes: int | None = None
    memory_bytes: int | None = None
    checkpoint_interval: timedelta | None = None
    checkpoint_mode: CheckpointMode | None = None
    stop_signal: str | None = None
    """A signal, such as "SIGTERM", that the job gets before a planned move or preemption."""
    stop_grace_period: timedelta | None = None
    earliest_start: datetime | timedelta | None = None
    max_duration: timedelta | None = None
    max_attempts: int | None = None
    retry_backoff: timedelta | None = None
    """The delay before the second attempt. It doubles with each further one."""
    retry_exit_codes: Sequence[int] = ()
    """If set, a failure with any other exit code is final."""
    max_memory_bytes: int | None = None
    """After the job has run out of memory, its next attempt gets twice its memory_bytes, up to this."""
    failure_paths: Sequence[str] = ()
    """Paths or patterns in the state directory whose files are kept if the task fails."""
    forbid_suspension: bool = False
    disable_prediction: bool = False
    """Plan the task from its declaration alone, and not from the tenant's earlier jobs."""
    platforms: Sequence[str] = ()
    cells: Sequence[str] = ()
    labels: Mapping[str, str] = field(default_factory=dict)
    inputs: Mapping[str, str] = field(default_factory=dict)
    """The name of an uploaded artifact for each path in the job's input directory."""
    output_paths: Sequence[str] = ()
    group: str | None = None
    """The pipeline that the task belongs to. Dependencies need one."""
    depends_on: Sequence[str] = ()
    """The request IDs of tasks of the group that must succeed first."""
    input_tasks: Sequence[str] = ()
    """Like depends_on, and the job finds the outputs of each in /umbra/inputs/ID/."""
    min_succeeded_fraction: float | None = None
    """The share of its dependencies that must succeed. With 0 the task runs after any outcome."""
    requirements: Mapping[str, str] = field(default_factory=dict)
    """The labels that the job's cell must have, such as {"network": "true"}."""
    resources: Mapping[str, float] = field(default_factory=dict)
    """The devices that the job needs, such as {"gpu": 0.5}."""
    _created_at: datetime = field(default_factory=lambda: datetime.now(UTC), init=False, repr=False, compare=False)

    def __post_init__(self) -> None:
        for name in ("command", "platforms", "cells", "output_paths", "failure_paths", "depends_on", "input_tasks"):
            object.__setattr__(self, name, list_strings(name, getattr(self, name)))
        object.__setattr__(self, "retry_exit_codes", list(self.retry_exit_codes))
        for name in ("env", "secrets", "labels", "inputs", "requirements", "resources"):
            object.__setattr__(self, name, dict(getattr(self, name)))
        if self.synthetic == bool(self.command):
            raise ValueError("a TaskSpec needs either command or synthetic=True")
        if (self.env or self.secrets) if self.synthetic else self.dirty_fraction is not None:
            raise ValueError("env and secrets require command, and dirty_fraction requires synthetic=True")
        self.to_message()

    def to_message(self) -> Message:
        """Return the spec in the API's JSON form."""
        command = list_strings("command", self.command)
        driver: Message = {
            "exec": omit_unset({"command": command, "env": dict(self.env), "secrets": dict(self.secrets)})
        }
        if self.synthetic:
            driver = {"synthetic": {"dirtyFraction": self.dirty_fraction}}
        fields = {
            "powerWatts": self.power_watts,
            "minPowerWatts": self.min_power_watts,
            "heatWatts": self.heat_watts,
            "duration": format_duration(self.duration),
            "maxDuration": format_duration(self.max_duration),
            "checkpointInterval": format_duration(self.checkpoint_interval),
            "checkpointMode": self.checkpoint_mode,
            "stopSignal": self.stop_signal,
            "stopGracePeriod": format_duration(self.stop_grace_period),
            "deadline": format_time("deadline", self.deadline, self._created_at),
            "earliestStart": format_time("earliest_start", self.earliest_start, self._created_at),
            "priority": self.priority,
            "stateBytes": self.state_bytes,
            "memoryBytes": self.memory_bytes,
            "maxAttempts": self.max_attempts,
            "retryBackoff": format_duration(self.retry_backoff),
            "retryExitCodes": list(self.retry_exit_codes),
            "maxMemoryBytes": self.max_memory_bytes,
            "failurePaths": list(self.failure_paths),
            "forbidSuspension": self.forbid_suspension,
            "disablePrediction": self.disable_prediction,
            "platforms": list_strings("platforms", self.platforms),
            "cells": list_strings("cells", self.cells),
            "labels": dict(self.labels),
            "requirements": dict(self.requirements),
            "resources": dict(self.resources),
            "inputs": [{"artifact": artifact, "path": path} for path, artifact in self.inputs.items()]
            + [{"task": request_id} for request_id in list_strings("input_tasks", self.input_tasks)],
            "group": self.group,
            "dependsOn": list_strings("depends_on", self.depends_on),
            "minSucceededFraction": self.min_succeeded_fraction,
            "image": self.image,
            "outputPaths": list_strings("output_paths", self.output_paths),
        }
        return driver | omit_unset(fields)

    def to_scheduled_message(self) -> Message:
        """Return the API's ScheduledTask without its request ID."""
        if isinstance(self.deadline, datetime) or isinstance(self.earliest_start, datetime):
            raise TypeError(
                "deadline and earliest_start of a scheduled task must be timedeltas from the start of a run"
            )
        times = {"deadline": format_duration(self.deadline), "earliestStart": format_duration(self.earliest_start)}
        return omit_unset(times) | {
            "spec": {key: value for key, value in self.to_message().items() if key not in times}
        }


@dataclass(frozen=True)
class Reason:
    """The cause of a decision. requested and available are in the unit of resource."""

    code: str
    message: str
    resource: str | None
    requested: float
    available: float


@dataclass(frozen=True)
class Window:
    """A planned start and finish, which is an estimate unless it is reserved."""

    start: datetime | None
    end: datetime | None
    is_reserved: bool
    is_unlikely: bool = False
    """The task is not expected to get capacity in time, and this is the last window that meets its deadline."""


@dataclass(frozen=True)
class Decision:
    version: int
    """Counts from 1 without gaps. It is 0 for a decision that was not committed."""
    outcome: Outcome
    decided_at: datetime | None
    reason: Reason
    window: Window
    message: Message = field(repr=False)
    """The API's JSON, with the changes and the suggestion."""

    @classmethod
    def from_message(cls, message: Message) -> Self:
        reason, window = message.get("reason", {}), message.get("window", {})
        return cls(
            version=int(message.get("version", 0)),
            outcome=Outcome(message["outcome"]),
            decided_at=parse_time(message.get("decidedAt")),
            reason=Reason(
                code=reason.get("code", ""),
                message=reason.get("message", ""),
                resource=reason.get("resource"),
                requested=float(reason.get("requested", 0)),
                available=float(reason.get("available", 0)),
            ),
            window=Window(
                start=parse_time(window.get("start")),
                end=parse_time(window.get("end")),
                is_reserved=window.get("reserved", False),
                is_unlikely=window.get("unlikely", False),
            ),
            message=message,
        )


@dataclass(frozen=True)
class Task:
    tenant: str
    request_id: str
    revision: int
    """Increases with every committed change to the task."""
    state: TaskState
    decision: Decision
    cell: str | None
    epoch: int
    labels: Mapping[str, str]
    group: str | None
    finished_at: datetime | None
    checkpoint_mode: CheckpointMode | None
    """None only for a program that 0.1.0 accepted without a declared mode."""
    last_checkpoint_at: datetime | None
    exit_code: int | None
    failure: str | None
    energy_watt_hours: float
    measured_energy_watt_hours: float
    """What the job has drawn of energy_watt_hours."""
    predicted_duration: timedelta | None
    """The run time that the tenant's earlier jobs suggest."""
    transferred_bytes: int
    message: Message = field(repr=False)
    """The API's JSON, with the spec, the reservation and the checkpoint."""

    @classmethod
    def from_message(cls, message: Message) -> Self:
        return cls(
            tenant=message["tenant"],
            request_id=message["requestId"],
            revision=int(message.get("revision", 0)),
            state=TaskState(message["state"]),
            decision=Decision.from_message(message["decision"]),
            cell=message.get("cell"),
            epoch=int(message.get("epoch", 0)),
            labels=message.get("spec", {}).get("labels", {}),
            group=message.get("spec", {}).get("group"),
            finished_at=parse_time(message.get("finishedAt")),
            checkpoint_mode=CheckpointMode(mode) if (mode := message.get("checkpointMode")) else None,
            last_checkpoint_at=parse_time(message.get("checkpoint", {}).get("committedAt")),
            exit_code=message.get("exitCode"),
            failure=message.get("failure"),
            energy_watt_hours=float(message.get("energyWattHours", 0)),
            measured_energy_watt_hours=float(message.get("measuredEnergyWattHours", 0)),
            predicted_duration=timedelta(seconds=float(text.removesuffix("s")))
            if (text := message.get("prediction", {}).get("duration"))
            else None,
            transferred_bytes=int(message.get("transferredBytes", 0)),
            message=message,
        )


class WaitTimeoutError(TimeoutError):
    """A wait that timed out. tasks has the last state seen of each task that it has read, by request ID."""

    def __init__(self, message: str, tasks: Mapping[str, Task] | None = None) -> None:
        super().__init__(message)
        self.tasks = dict(tasks or {})
