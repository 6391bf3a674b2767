"""Client for the Umbra scheduler. Start with Client.from_config."""

from umbra._client import Client
from umbra._executor import Executor
from umbra._model import (
    CheckpointMode,
    Decision,
    Outcome,
    Priority,
    Reason,
    Task,
    TaskSpec,
    TaskState,
    WaitTimeoutError,
    Window,
)
from umbra._transport import UmbraError
from umbra._watch import Watch

__all__ = [
    "CheckpointMode",
    "Client",
    "Decision",
    "Executor",
    "Outcome",
    "Priority",
    "Reason",
    "Task",
    "TaskSpec",
    "TaskState",
    "UmbraError",
    "WaitTimeoutError",
    "Watch",
    "Window",
]
