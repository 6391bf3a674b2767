"""Every check, by its name."""

from collections.abc import Callable

import budget_checks
import change_checks
import decision_checks
import job_checks
import restore_checks
import task_checks
from history import History, Violations

CHECKS: dict[str, Callable[[History], Violations]] = {
    name.removeprefix("check_"): function
    for module in (task_checks, decision_checks, budget_checks, job_checks, change_checks, restore_checks)
    for name, function in vars(module).items()
    if name.startswith("check_")
}
