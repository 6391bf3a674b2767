"""Loses every server with its credentials while jobs run, and restores a backup onto other addresses and names."""

import json
import socket
import time

from api import OPERATOR, Json
from cluster import wait_until
from faults import RECOVERY_TIMEOUT_SECONDS, Injector
from history import get_key, is_finished
from workload import TENANTS

# A restore expires cursors and skips versions, so the other checks do not apply.
RESTORE_CHECK_NAMES = ["durability", "real_time_order", "completion", "errors", "output_durability", "job_results"]
FINISH_TIMEOUT_SECONDS = 240


def find_free_address(host: str) -> str:
    with socket.create_server((host, 0)) as listener:
        return f"{host}:{listener.getsockname()[1]}"


def replace_servers(injector: Injector, backup_path: str) -> None:
    """Follows "Onto other hosts" in docs/backup.md."""
    cluster, client, config = injector.cluster, injector.client, injector.client.config
    addresses = {f"restored-{index}": find_free_address(f"127.0.0.{index + 2}") for index in range(3)}
    servers = ",".join(f"{name}={address}" for name, address in addresses.items())
    cluster.kill_processes(cluster.servers)
    for name in addresses:
        root = cluster.directory / name
        directories = ["--credentials-dir", str(root / "credentials"), "--data-dir", str(root / "data")]
        injector.run_command("backup", "restore", backup_path, *directories, "--name", name, "--servers", servers)
        cluster.processes[name] = {"argv": [cluster.binary, "server", *directories]}
    cluster.start_processes(list(addresses))
    for name in [*cluster.agents, "simulator"]:
        cluster.kill_processes([name])
        credentials = cluster.get_flag(name, "--credentials-dir")
        injector.run_command("cluster", "set-addresses", *addresses.values(), "--credentials-dir", credentials)
        cluster.start_processes([name])
    config["endpoints"] = [f"https://{address}" for address in addresses.values()]
    credentials = cluster.get_flag(next(iter(addresses)), "--credentials-dir")
    rescued = cluster.run_command("cluster", "rescue-token", "audit", "--credentials-dir", credentials)
    client.tokens[OPERATOR] = cluster.operator_token = config["operator_token"] = rescued.stdout.strip()
    cluster.config_path.write_text(json.dumps(config))
    wait_until(lambda: cluster.run_command("backup", "finish").returncode == 0, RECOVERY_TIMEOUT_SECONDS)
    for tenant in client.tokens.keys() - {OPERATOR}:
        client.tokens[tenant] = client.create_token(tenant)["token"]


def play_restore(injector: Injector) -> None:
    """Some jobs finish before the backup. The restore must keep the later outputs and successes of the others."""
    workload, client, backup_path = injector.workload, injector.client, str(injector.cluster.directory / "backup")

    def submit_jobs(jobs: list[str]) -> list[Json]:
        return [workload.submit_canary(TENANTS[0], job) for job in jobs * 6]

    def have_finished() -> bool:
        time.sleep(1)
        return all(map(is_finished, client.list_pages("TaskService/ListTasks", "tasks")))

    workload.configure_tenants()
    tasks = submit_jobs(["chain", "fold"])
    wait_until(have_finished, FINISH_TIMEOUT_SECONDS)
    tasks += submit_jobs(["long-chain", "long-fold", "long-synthetic"])
    time.sleep(2)
    tasks += submit_jobs(["chain"])
    injector.run_command("backup", "create", backup_path)
    time.sleep(3)
    for task in tasks:
        workload.read_results(get_key(task), has_logs="exec" in task["spec"], is_final=False)
    replace_servers(injector, backup_path)
    wait_until(have_finished, FINISH_TIMEOUT_SECONDS)
    for task in client.list_pages("TaskService/ListTasks", "tasks"):
        workload.record_final_task(task)
