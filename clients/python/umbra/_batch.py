"""Submission in batches."""

from collections.abc import Iterable, Iterator, Mapping
from graphlib import CycleError, TopologicalSorter

from umbra._codec import encode_json
from umbra._model import Message, Task, TaskSpec
from umbra._transport import Transport, UmbraError

MAX_BATCH_REQUESTS = 256
MAX_BATCH_BYTES = 1 << 20
MAX_GROUP_REQUESTS = 4096
MAX_GROUP_BYTES = 4 << 20
MIN_SILENCE_SECONDS = 2
# A request is silent while it, and those beside it, cross the link.
SLOW_LINK_BYTES_PER_SECOND = 32_000
REDACTED_VALUE = "[redacted]"
# The Connect name of each gRPC status code, by number.
ERROR_CODES = """ok canceled unknown invalid_argument deadline_exceeded not_found already_exists permission_denied
    resource_exhausted failed_precondition aborted out_of_range unimplemented internal unavailable data_loss
    unauthenticated""".split()  # noqa: SIM905


def order_by_dependencies(specs: Mapping[str, TaskSpec]) -> tuple[list[str], list[str]]:
    """Return the request IDs that depend on none of the others, and the rest, each after its dependencies."""
    edges = {
        request_id: [dependency for dependency in (*spec.depends_on, *spec.input_tasks) if dependency in specs]
        for request_id, spec in specs.items()
    }
    try:
        dependent_ids = [request_id for request_id in TopologicalSorter(edges).static_order() if edges[request_id]]
    except CycleError as error:
        raise ValueError(f"the dependencies form a cycle: {' -> '.join(map(repr, reversed(error.args[1])))}") from None
    return [request_id for request_id in specs if not edges[request_id]], dependent_ids


def list_units(requests: list[Message]) -> list[list[Message]]:
    """Split requests into the units that no batch may divide.

    The first batch of a group chooses its shard, so a group that fits the largest batch is one unit, at the position
    of its first member. Any other request is a unit of its own.
    """
    groups: dict[str, list[Message]] = {}
    for request in requests:
        groups.setdefault(request["spec"].get("group", ""), []).append(request)
    whole_groups = {
        name: members
        for name, members in groups.items()
        if name and len(members) <= MAX_GROUP_REQUESTS and len(encode_json({"requests": members})) <= MAX_GROUP_BYTES
    }
    units = (whole_groups.get(request["spec"].get("group", ""), [request]) for request in requests)
    return [unit for unit, request in zip(units, requests, strict=True) if unit[0] is request]


def pack_batches(units: Iterable[list[Message]], max_count: int = MAX_BATCH_REQUESTS) -> Iterator[list[Message]]:
    """Yield the requests of each batch, in the order of units. Only a batch of one unit exceeds max_count."""
    batch: list[Message] = []
    batch_bytes = 0
    for unit in units:
        if batch and (len(batch) + len(unit) > max_count or batch_bytes >= MAX_BATCH_BYTES):
            yield batch
            batch, batch_bytes = [], 0
        batch += unit
        batch_bytes += sum(len(encode_json(request)) for request in unit)
    if batch:
        yield batch


def parse_result(request: Message, result: Message) -> Task | UmbraError:
    if code := result.get("errorCode"):
        return UmbraError(ERROR_CODES[code], result.get("errorMessage", ""))
    spec = request["spec"]
    if secrets := spec.get("exec", {}).get("secrets"):
        spec = spec | {"exec": spec["exec"] | {"secrets": dict.fromkeys(secrets, REDACTED_VALUE)}}
    return Task.from_message(result["task"] | {"spec": spec})


def submit_batch(transport: Transport, requests: list[Message], concurrency: int = 1) -> list[Task | UmbraError]:
    """Return each request's task or final error, in order. Only requests with a retryable error are sent again.

    concurrency is the number of batches that share the link.
    The retry timeout begins again after MAX_BATCH_REQUESTS final results.
    """
    results: dict[int, Task | UmbraError] = {}

    def list_unanswered_indexes() -> list[int]:
        return [index for index in range(len(requests)) if index not in results]

    def record_results(response: Message) -> None:
        retryable_error = None
        for index, message in zip(list_unanswered_indexes(), response["results"], strict=True):
            result = parse_result(requests[index], message)
            if isinstance(result, UmbraError) and result.is_retryable:
                retryable_error = result
            else:
                results[index] = result
        if retryable_error and len(results) < MAX_BATCH_REQUESTS:
            raise retryable_error

    request_bytes = len(encode_json({"requests": requests}))
    try:
        transport.call_until_complete(
            "TaskService/SubmitTaskBatch",
            lambda: {"requests": [requests[index] for index in list_unanswered_indexes()]},
            record_results,
            MIN_SILENCE_SECONDS + concurrency * request_bytes / SLOW_LINK_BYTES_PER_SECOND,
        )
    except UmbraError as error:
        if error.code != "invalid_argument":
            raise
        # The server refuses a whole batch if it cannot decode one request.
        if not (half := len(requests) // 2):
            return [error]
        first_results = submit_batch(transport, requests[:half], concurrency)
        return first_results + submit_batch(transport, requests[half:], concurrency)
    if indexes := list_unanswered_indexes():
        later_results = submit_batch(transport, [requests[index] for index in indexes], concurrency)
        results.update(zip(indexes, later_results, strict=True))
    return [results[index] for index in range(len(requests))]
