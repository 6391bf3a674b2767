"""Faults of the links to the hardware and from an operator. Most pass the link through a proxy."""

import contextlib
import json
import signal
import time
from collections.abc import Iterator
from functools import reduce
from urllib.parse import urlsplit

from api import OPERATOR, Json
from cluster import wait_until
from faults import RECOVERY_TIMEOUT_SECONDS, Injector
from grpc_api import GrpcClient
from history import GRACE_SECONDS, NOMINAL_POWER_WATTS
from proxy import Proxy

# Longer than the Go client needs to try five servers.
OPERATOR_DELAY_SECONDS = 2.5
STALE_LIMIT_FACTOR = 0.65


class LinkInjector(Injector):
    @contextlib.contextmanager
    def intercept_sensors(self) -> Iterator[Proxy]:
        """Restarts every agent with its sensor behind a proxy, and waits for jobs to run."""
        proxy = Proxy(urlsplit(self.client.config["simulator_endpoint"]).netloc)
        with contextlib.closing(proxy), self.cluster.override_flag(self.cluster.agents, "--hardware", proxy.address):
            wait_until(self.is_healthy, RECOVERY_TIMEOUT_SECONDS)
            time.sleep(6)
            yield proxy
            time.sleep(GRACE_SECONDS + 3)  # The jobs' next checkpoints save their logs.

    @contextlib.contextmanager
    def stop_servers(self) -> Iterator[None]:
        start = time.time()
        self.cluster.kill_processes(self.cluster.servers)
        yield
        self.cluster.start_processes(self.cluster.servers)
        self.record_outage(start)

    def inject_cut_with_failing_sensors(self) -> None:
        """Every sensor stream ends before the cut, and no new one gets a reading. The servers learn of the cut."""
        with self.intercept_sensors() as proxy, proxy.stall_connections(), self.cut_below_safety_share():
            for _ in range(2 * GRACE_SECONDS):
                proxy.break_connections()
                time.sleep(1)

    def inject_cut_without_sensors_or_servers(self) -> None:
        """The sensors go silent at the moment of the cut, so nothing tells a cell of it."""
        with self.intercept_sensors() as proxy, self.stop_servers(), contextlib.ExitStack() as stall:
            stall.enter_context(proxy.stall_connections())
            with self.cut_below_safety_share():
                time.sleep(3 * GRACE_SECONDS)
                stall.close()
                time.sleep(3)  # The meters get the cells' draw again.

    def inject_pause_agents_across_cut(self) -> None:
        self.cluster.send_signal(self.cluster.agents, signal.SIGSTOP)
        with self.cut_below_safety_share():
            self.pause_processes(self.cluster.agents, GRACE_SECONDS + 1)
            time.sleep(2)

    def inject_resume_agents_with_stale_readings(self) -> None:
        """The agents find readings from before the cut in their sockets, and get the cut's only 2 s later."""
        with self.intercept_sensors() as proxy, self.stop_servers():
            self.cluster.send_signal(self.cluster.agents, signal.SIGSTOP)
            self.set_limit(self.platforms, 0.99)
            time.sleep(0.5)
            with proxy.stall_connections(), self.cut_below_safety_share():
                self.pause_processes(self.cluster.agents, GRACE_SECONDS + 1)
                time.sleep(2)

    def inject_break_sensor_streams(self) -> None:
        """Each break drops the job events of the last 0.7 s."""
        with self.intercept_sensors() as proxy:
            start = time.time()
            for _ in range(5):
                time.sleep(2)
                with proxy.stall_connections():
                    time.sleep(0.7)
                    proxy.break_connections()
            self.client.recorder.record_event("sensor_breaks", start=start)

    def inject_expire_telemetry(self) -> None:
        start = time.time()
        with self.cluster.override_flag(["simulator"], "--validity", "4s"):
            time.sleep(3)
            self.cluster.send_signal(["simulator"], signal.SIGSTOP)
            time.sleep(4 + GRACE_SECONDS)
            for cell in self.client.list_pages("FleetService/ListCells", "cells"):
                is_reduced = cell.get("powerLimitWatts", 0) <= NOMINAL_POWER_WATTS * STALE_LIMIT_FACTOR
                self.workload.record_probe(
                    "stale_cell", cell["name"], [cell.get("telemetryStale"), is_reduced], [True] * 2
                )
        self.record_outage(start)

    def list_opposite_calls(self) -> list[tuple[list[tuple[str, Json]], str, object]]:
        """Returns a write, its opposite and a read; the path of a field in the read's response; and its final value."""
        cell, tenant = {"cell": self.random.choice(self.workload.cells)}, {"tenant": "delayed"}
        drains = [(f"FleetService/{verb}Cell", cell) for verb in ("Drain", "Restore", "Get")]
        quotas = [("TenantService/SetQuota", tenant | {"quota": {"weight": weight}}) for weight in (2, 3)]
        pauses = [("PolicyService/UpdatePolicy", {"policy": {"admissionPaused": value}}) for value in (True, False)]
        return [
            (drains, "cell.state", "CELL_STATE_READY"),
            ([*quotas, ("TenantService/GetTenant", tenant)], "quota.weight", "3"),
            ([*pauses, ("PolicyService/GetPolicy", {})], "policy.admissionPaused", False),
        ]

    def inject_delay_operator_calls(self) -> None:
        """All links of the Go client but one are slow, so its first attempts at a write arrive after its next write."""
        proxies = [Proxy(urlsplit(endpoint).netloc) for endpoint in self.client.config["endpoints"]]
        config_path = self.cluster.directory / "proxied.json"
        endpoints = [f"https://{proxy.address}" for proxy in proxies]
        config_path.write_text(json.dumps(self.client.config | {"endpoints": endpoints}))
        operator = GrpcClient(self.workload.grpc_client.relay_path, config_path, self.client.recorder)
        operator.tokens = self.client.tokens
        for index, ((write, opposite, read), path, expected) in enumerate(self.list_opposite_calls() * 3):
            for proxy in proxies:
                proxy.request_delay_seconds = 0 if proxy is proxies[index % 2] else OPERATOR_DELAY_SECONDS
            for call in (write, opposite):
                operator.call_with_retries(OPERATOR, *call)
            time.sleep(OPERATOR_DELAY_SECONDS + 0.5)
            response = self.client.call_with_retries(OPERATOR, *read)
            actual = reduce(lambda message, field: message.get(field, False), path.split("."), response)
            self.workload.record_probe("delayed_write", write[0], actual, expected)
            self.client.call_with_retries(OPERATOR, *opposite)
        operator.close()
        for proxy in proxies:
            proxy.close()
