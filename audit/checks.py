"""Every check, by its name."""

from collections.abc import Callable

import budget_checks
import change_checks
import decision_checks
import device_checks
import gap_checks
import job_checks
import pipeline_checks
import restore_checks
import schedule_checks
import task_checks
from history import History, Violations

MODULES = [task_checks, decision_checks, budget_checks, job_checks, change_checks, restore_checks]
MODULES += [gap_checks, device_checks, pipeline_checks, schedule_checks]
CHECKS: dict[str, Callable[[History], Violations]] = {
    name.removeprefix("check_"): function
    for module in MODULES
    for name, function in vars(module).items()
    if name.startswith("check_")
}
