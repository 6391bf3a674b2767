"""Fault sequences. Each stays within the conditions of docs/guarantees.md, and ends with every process running."""

import json
import operator
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from api import OPERATOR, RETRYABLE_CODES, CallError, Json
from cluster import Cluster, wait_until
from disturbances import Disturber
from history import GRACE_SECONDS, get_platform
from workload import TENANTS, Workload

RECOVERY_TIMEOUT_SECONDS = 45
REPAIR_TIMEOUT_SECONDS = 180


class Injector(Disturber):
    """Plays the methods named inject_*, and records them."""

    def __init__(self, cluster: Cluster, workload: Workload, seed: int) -> None:
        super().__init__(workload, seed)
        self.cluster = cluster

    def play_fault(self, name: str) -> bool:
        """Reports whether the cluster recovered from the fault."""
        start = time.time()
        inject: Callable[[], None] = getattr(self, f"inject_{name}")
        inject()
        is_recovered = wait_until(self.is_healthy, RECOVERY_TIMEOUT_SECONDS) and wait_until(
            self.is_repaired, REPAIR_TIMEOUT_SECONDS
        )
        exited = self.cluster.list_exited()
        self.client.recorder.record_event("fault", name=name, start=start, is_recovered=is_recovered, exited=exited)
        return is_recovered and not exited

    def get_shards(self) -> list[Json]:
        return list(self.client.call_with_retries(OPERATOR, "ClusterService/GetCluster", {})["shards"])

    def is_healthy(self) -> bool:
        try:
            cells = self.client.call_once(OPERATOR, "FleetService/ListCells", {"pageSize": 1000})["cells"]
            is_converged = all(
                shard.get("converged") and "incomingSlotCount" not in shard for shard in self.get_shards()
            )
        except CallError:
            return False
        return is_converged and all(cell["state"] == "CELL_STATE_READY" for cell in cells)

    def is_repaired(self) -> bool:
        """P3 does not cover a fault that destroys the last copy while repair is still replacing the others."""
        return not any("missingCopyCount" in cell for cell in self.client.list_pages("FleetService/ListCells", "cells"))

    def may_restart(self, server: str) -> bool:
        return self.cluster.run_command("cluster", "check-restart", server).returncode == 0

    def choose_minority(self) -> list[str]:
        """Returns the leader of a random shard, and as many other servers as the quorum can spare."""
        shard = self.random.choice(self.get_shards())
        leader = shard.get("leader") or self.cluster.servers[0]
        followers = [replica["server"] for replica in shard["replicas"] if replica["server"] != leader]
        smallest_count = min(len(shard["replicas"]) for shard in self.get_shards())
        return [leader, *self.random.sample(followers, (smallest_count - 1) // 2 - 1)]

    def choose_agents(self, count: int) -> list[str]:
        return self.random.sample(self.cluster.agents, count)

    def run_command(self, *arguments: str) -> None:
        start, result = time.time(), self.cluster.run_command(*arguments)
        self.client.recorder.record_event(
            "command", start=start, arguments=arguments, exit_code=result.returncode, stderr=result.stderr[-500:]
        )

    def record_outage(self, start: float) -> None:
        """Records that some shard has had no quorum, or no telemetry, from start until now."""
        self.client.recorder.record_event("outage", start=start)

    def restart_processes(self, names: list[str], delay: float, number: signal.Signals = signal.SIGKILL) -> None:
        self.cluster.kill_processes(names, number)
        time.sleep(delay)
        self.cluster.start_processes(names)

    def pause_processes(self, names: list[str], duration: float) -> None:
        self.cluster.send_signal(names, signal.SIGSTOP)
        time.sleep(duration)
        self.cluster.send_signal(names, signal.SIGCONT)

    def replace_data(self, names: list[str], replace: Callable[[str], None]) -> None:
        """Saves the data of the processes, lets them run on, and restarts them after calling replace on each."""
        for name in names:
            self.cluster.save_data(name)
        time.sleep(3)
        self.cluster.kill_processes(names)
        for name in names:
            replace(name)
        self.cluster.start_processes(names)

    def corrupt_files(self, name: str, pattern: str) -> None:
        for path in self.cluster.get_data_directory(name).rglob(pattern):
            if size := path.stat().st_size:
                with path.open("r+b") as file:
                    file.seek(self.random.randrange(min(size, 20_000)))
                    file.write(b"corrupt")

    def inject_kill_servers(self) -> None:
        self.restart_processes(self.choose_minority(), 3)

    def inject_pause_servers(self) -> None:
        for duration in (6, 12, 12):
            self.pause_processes(self.choose_minority(), duration)
            wait_until(self.is_healthy, RECOVERY_TIMEOUT_SECONDS)

    def inject_roll_back_servers(self) -> None:
        self.replace_data(self.choose_minority(), self.cluster.roll_back_data)

    def inject_roll_back_half_of_server(self) -> None:
        pattern = self.random.choice(["shard-*/log", "shard-*/store"])
        self.replace_data(self.choose_minority(), lambda name: self.cluster.roll_back_data(name, pattern))

    def inject_wipe_half_of_server(self) -> None:
        pattern = self.random.choice(["shard-*/log", "shard-*/store"])
        self.replace_data(self.choose_minority(), lambda name: self.cluster.wipe_data(name, pattern))

    def inject_corrupt_server(self) -> None:
        pattern = self.random.choice(["*.wal", "*.sst", "MANIFEST-*"])
        self.replace_data(self.choose_minority(), lambda name: self.corrupt_files(name, pattern))

    def inject_wipe_every_server_in_turn(self) -> None:
        """Trusts check-restart alone to say when the next disk may go."""
        for name in self.cluster.servers:
            if not wait_until(partial(self.may_restart, name), RECOVERY_TIMEOUT_SECONDS):
                return
            self.cluster.kill_processes([name])
            self.cluster.wipe_data(name)
            self.cluster.start_processes([name])

    def inject_kill_everything(self) -> None:
        """The leader returns first, rolled back, and one cell returns empty."""
        leader, agent, names = self.choose_minority()[0], self.choose_agents(1)[0], list(self.cluster.processes)
        self.cluster.save_data(leader)
        time.sleep(2)
        start = time.time()
        self.cluster.kill_processes(names)
        self.cluster.roll_back_data(leader)
        self.cluster.wipe_data(agent)
        self.cluster.start_processes([leader])
        time.sleep(1)
        self.cluster.start_processes([name for name in names if name != leader])
        self.record_outage(start)

    def inject_pause_everything(self) -> None:
        start = time.time()
        self.pause_processes(list(self.cluster.processes), 10)
        self.record_outage(start)

    def inject_cut_without_quorum(self) -> None:
        start = time.time()
        self.cluster.kill_processes(self.cluster.servers[1:])
        self.set_limit(self.platforms, 0.4)
        time.sleep(9)
        self.cluster.start_processes(self.cluster.servers[1:])
        self.record_outage(start)
        time.sleep(7)
        self.set_limit(self.platforms, 1)

    def inject_full_cut_without_servers(self) -> None:
        """Only the cells themselves can stop the programs, and two of their agents are paused."""
        start, agents = time.time(), self.choose_agents(2)
        self.cluster.kill_processes(self.cluster.servers)
        self.cluster.send_signal(agents, signal.SIGSTOP)
        with self.cut_below_safety_share():
            time.sleep(GRACE_SECONDS + 2)
        self.cluster.send_signal(agents, signal.SIGCONT)
        self.cluster.start_processes(self.cluster.servers)
        self.record_outage(start)

    def inject_cut_during_failover(self) -> None:
        names = self.choose_minority()
        self.cluster.send_signal(names, signal.SIGSTOP)
        self.set_limit(self.platforms, self.random.choice([0.05, 0.3, 0.65]))
        self.pause_processes(names, 7)
        self.set_limit(self.platforms, 1)

    def inject_transfer_leadership(self) -> None:
        for _ in range(5):
            self.run_command(
                "cluster", "transfer-leadership", "--shard", str(self.random.randrange(len(self.get_shards())))
            )
            time.sleep(0.5)

    def inject_cut_between_leaderships(self) -> None:
        """A leader damps an oscillation, misses the next cut as a follower, and leads again."""
        self.oscillate_limits()
        shard = self.get_shards()[0]
        self.run_command("cluster", "transfer-leadership")
        self.set_limit(self.platforms, 0.3)
        time.sleep(2)
        self.run_command("cluster", "transfer-leadership", shard["leader"])
        time.sleep(GRACE_SECONDS + 1)
        self.set_limit(self.platforms, 1)

    def inject_terminate_processes(self) -> None:
        self.restart_processes([*self.choose_minority(), *self.choose_agents(3)], 1, signal.SIGTERM)

    def inject_restart_simulator(self) -> None:
        start = time.time()
        self.restart_processes(["simulator"], 5)
        self.record_outage(start)

    def inject_kill_agents(self) -> None:
        self.restart_processes(self.choose_agents(3), self.random.choice([0, 4, 11]))

    def inject_kill_every_agent_repeatedly(self) -> None:
        for _ in range(3):
            self.restart_processes(self.cluster.agents, 0)
            time.sleep(self.random.uniform(0.3, 2))

    def inject_pause_agents_until_fenced(self) -> None:
        self.pause_processes(self.choose_agents(2), 12)

    def inject_pause_platform(self) -> None:
        platform = self.random.choice(self.platforms)
        self.pause_processes([name for name in self.cluster.agents if get_platform(name) == platform], 12)

    def inject_wipe_agents(self) -> None:
        self.replace_data(self.choose_agents(2), self.cluster.wipe_data)
        time.sleep(5)

    def inject_roll_back_agents(self) -> None:
        self.replace_data(self.choose_agents(2), self.cluster.roll_back_data)
        time.sleep(5)

    def inject_corrupt_then_drain_agent(self) -> None:
        """Damage stays hidden until a scrub, so the drain and the wipe keep it from adding up with later faults."""
        name = self.choose_agents(1)[0]
        self.replace_data([name], lambda name: self.corrupt_files(name, self.random.choice(["*.pack", "*.version"])))
        self.drain_and_wipe([name])

    def drain_and_wipe(self, names: list[str]) -> None:
        for name in names:
            self.run_command("cell", "drain", name, "--wait")
        self.cluster.kill_processes(names)
        for name in names:
            self.cluster.wipe_data(name)
        self.cluster.start_processes(names)
        for name in names:
            self.run_command("cell", "restore", name)

    def inject_drain_and_wipe_three_agents(self) -> None:
        """Trusts drain --wait alone to say that no needed copy is left."""
        self.drain_and_wipe([f"{self.random.choice(self.platforms)}-c{index}" for index in range(3)])

    def inject_kill_during_drain(self) -> None:
        for _ in range(4):
            source, other = self.choose_agents(2)
            victims = self.random.choice([[source], [other], self.choose_minority()])
            self.run_command("cell", "drain", source)
            time.sleep(self.random.uniform(0, 0.1))
            self.restart_processes(victims, 0.5)
            self.run_command("cell", "restore", source)
            wait_until(self.is_healthy, RECOVERY_TIMEOUT_SECONDS)

    def inject_pause_admission(self) -> None:
        self.run_command("cluster", "pause")
        self.restart_processes([*self.choose_minority(), *self.choose_agents(1)], 5)
        self.run_command("cluster", "resume")

    def inject_move_replicas(self) -> None:
        """Shrinks a shard, and grows it again while a joining server restarts."""
        shard = self.random.choice(self.get_shards())
        command = ["cluster", "set-replicas", "--shard", str(shard.get("shard", 0))]
        servers = self.random.sample(shard["desiredReplicas"], len(shard["desiredReplicas"]))
        self.run_command(*command, *servers[: max(2, len(servers) - 2)])
        with ThreadPoolExecutor() as pool:
            growth = pool.submit(self.run_command, *command, *servers)
            time.sleep(self.random.uniform(0, 0.5))
            self.restart_processes(servers[-1:], 0.5)
            growth.result()

    def inject_add_shard(self) -> None:
        self.run_command("cluster", "add-shard", str(len(self.get_shards())), *self.cluster.servers)

    def have_published(self, cells: list[str]) -> bool:
        listed = self.client.list_pages("FleetService/ListCells", "cells")
        return set(cells) <= {cell["name"] for cell in listed if "publisherIncarnation" in cell}

    def inject_add_shard_with_cells(self) -> None:
        """A new shard gets three new platforms, and then its slots while a leader fails."""
        shard, simulator = str(len(self.get_shards())), self.cluster.processes["simulator"]
        platforms = [f"p{len(self.platforms) + index}" for index in range(3)]
        cells = [f"{platform}-c{index}" for platform in platforms for index in range(3)]
        self.workload.cells += cells
        self.workload.has_unrated_cells = True
        self.inject_add_shard()
        for platform in platforms:
            self.run_command("cluster", "add-platform", platform, "--shard", shard)
        for cell in cells:
            self.cluster.add_agent(cell)
        fleet = json.loads(self.cluster.get_flag("simulator", "--fleet")) | {
            "platforms": len(self.platforms) + len(platforms)
        }
        simulator["argv"] += ["--fleet", json.dumps(fleet)]
        self.inject_restart_simulator()
        wait_until(self.is_healthy, RECOVERY_TIMEOUT_SECONDS)
        wait_until(lambda: self.have_published(cells), RECOVERY_TIMEOUT_SECONDS)
        self.workload.has_unrated_cells = False
        self.platforms += platforms
        with ThreadPoolExecutor() as pool:
            rebalance = pool.submit(self.run_command, "cluster", "rebalance")
            time.sleep(self.random.uniform(0, 0.5))
            self.inject_kill_servers()
            rebalance.result()

    def inject_move_slots_during_failovers(self) -> None:
        """The paused servers return with the previous slot table."""
        names = self.choose_minority()
        self.cluster.send_signal(names, signal.SIGSTOP)
        self.start_slot_move()
        self.pause_processes(names, 2)
        wait_until(self.is_healthy, RECOVERY_TIMEOUT_SECONDS)
        self.start_slot_move()
        self.inject_kill_servers()

    def probe_access(self, case: str, token: str, expected_code: str, tenant: str = "") -> None:
        """Lists tasks with token on every server."""
        self.client.tokens["probe"] = token
        for endpoint in self.client.config["endpoints"]:
            code, deadline = "no_reply", time.time() + RECOVERY_TIMEOUT_SECONDS
            while code in RETRYABLE_CODES and time.time() < deadline:
                try:
                    self.client.send_call("probe", "TaskService/ListTasks", {"filter": {"tenant": tenant}}, endpoint)
                    code = "ok"
                except CallError as error:
                    code = error.code
                    time.sleep(0.05)
            self.workload.record_probe("access", f"{case} on {endpoint}", code, expected_code)

    def inject_revoke_token(self) -> None:
        """The revocation must also hold on a server whose disk is rolled back to before it."""
        created, leader = self.client.create_token("probe"), self.choose_minority()[0]
        self.probe_access("a new token", created["token"], "ok")
        self.probe_access("another tenant's list", created["token"], "permission_denied", TENANTS[0])
        self.cluster.save_data(leader)
        self.client.call_with_retries(OPERATOR, "TokenService/RevokeToken", {"id": created["info"]["id"]})
        self.probe_access("a revoked token", created["token"], "unauthenticated")
        self.cluster.kill_processes([leader])
        self.cluster.roll_back_data(leader)
        self.cluster.start_processes([leader])
        self.probe_access("a revoked token after a rollback", created["token"], "unauthenticated")

    def inject_rotate_token_key(self) -> None:
        """The clients exchange their tokens between the two steps, and servers miss each step."""
        old_token, client = self.client.create_token("probe")["token"], self.client

        def perform_step(step: str) -> None:
            names, request = self.choose_minority(), {"step": f"KEY_ROTATION_STEP_{step}", "force": True}
            self.cluster.kill_processes(names)
            client.call_with_retries(OPERATOR, "TokenService/RotateTokenKey", request)
            self.cluster.start_processes(names)
            wait_until(self.is_healthy, RECOVERY_TIMEOUT_SECONDS)

        perform_step("BEGIN")
        self.probe_access("a retiring token", old_token, "ok")
        for tenant in client.tokens:
            client.tokens[tenant] = client.create_token(tenant)["token"]
        self.cluster.operator_token = client.tokens[OPERATOR]
        self.probe_access("a token of the new key", client.tokens[TENANTS[0]], "ok")
        time.sleep(GRACE_SECONDS)  # Calls with the old tokens end.
        start = time.time()
        perform_step("FINISH")
        self.probe_access("a token of the retired key", old_token, "unauthenticated")
        client.recorder.record_event("key_retirement", start=start)

    def inject_flood_during_failover(self) -> None:
        with ThreadPoolExecutor() as pool:
            flood = pool.submit(self.inject_flood)
            time.sleep(2)
            self.inject_kill_servers()
            flood.result()

    def inject_pause_each_server(self) -> None:
        """Calls that a client has abandoned on a paused server arrive there after the client's later calls."""
        for name in self.cluster.servers:
            self.pause_processes([name], 12)
            wait_until(self.is_healthy, RECOVERY_TIMEOUT_SECONDS)

    def inject_overlapping_faults(self) -> None:
        """Each round plays a fault of the servers, one of the agents, and drains, all at once."""
        server_faults = [self.inject_kill_servers, self.inject_roll_back_servers, self.inject_cut_during_failover]
        agent_faults = [
            self.inject_kill_every_agent_repeatedly,
            self.inject_pause_agents_until_fenced,
            self.inject_kill_agents,
        ]
        self.random.shuffle(agent_faults)
        for faults in zip(server_faults, agent_faults, [self.inject_abort_drains] * 3, strict=True):
            with ThreadPoolExecutor() as pool:
                list(pool.map(operator.call, faults))
            wait_until(self.is_healthy, RECOVERY_TIMEOUT_SECONDS)


# These need one cell in each agent process.
CELL_FAULT_NAMES = {
    "add_shard_with_cells",
    "kill_everything",
    "pause_platform",
    "wipe_agents",
    "roll_back_agents",
    "corrupt_then_drain_agent",
    "drain_and_wipe_three_agents",
    "kill_during_drain",
}
