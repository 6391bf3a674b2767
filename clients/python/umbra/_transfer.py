"""Resumable uploads and downloads. Memory use does not depend on the size of a file."""

import hashlib
import json
import tarfile
import tempfile
import time
from collections import deque
from collections.abc import Callable
from pathlib import Path

from umbra._batch import pack_batches
from umbra._codec import Schema, create_protobuf_codec
from umbra._lock import hold_lock_file
from umbra._model import Message, omit_unset
from umbra._transport import Transport, UmbraError

ProgressCallback = Callable[[int, int], None]
"""Receives the number of bytes that are done, and the total."""

MIN_PART_BYTES = 32 << 10
MAX_PART_BYTES = 2 << 20
# The size of a part adapts so that it takes about this long.
PART_SECONDS = 2
MAX_OUTPUT_RANGES = 10_000
TRANSFER_SILENCE_SECONDS = 30
# The answer to the last part of an upload waits for the whole file to be replicated.
MIN_REPLICATION_BYTES_PER_SECOND = 1e6

# The field numbers are those of api/umbra/v1.
ARTIFACT_POSITION: Schema = {1: ("name", str), 2: ("tenant", str), 3: ("offset", int)}
UPLOAD_ARTIFACT_CODEC = create_protobuf_codec(
    ARTIFACT_POSITION | {4: ("data", bytes)},
    {1: ("nextOffset", int), 2: ("artifact", {3: ("sha256", str), 4: ("complete", bool), 9: ("isDirectory", bool)})},
)
READ_ARTIFACT_CODEC = create_protobuf_codec(ARTIFACT_POSITION, {1: ("data", bytes)})
OUTPUT_RANGE: Schema = {1: ("name", str), 2: ("offset", int)}
READ_OUTPUTS_CODEC = create_protobuf_codec(
    {
        1: ("requestId", str),
        2: ("tenant", str),
        3: ("ranges", OUTPUT_RANGE),
        4: ("includeSha256", bool),
        5: ("checkpointState", bool),
        520: ("failureFiles", bool),
    },
    OUTPUT_RANGE | {3: ("data", bytes), 4: ("sha256", str)},
)


def upload_directory(
    transport: Transport, key: Message, path: Path, labels: dict[str, str], on_progress: ProgressCallback | None
) -> None:
    """Upload the tree at path as an archive that jobs see unpacked."""
    with tempfile.TemporaryDirectory() as directory:
        archive_path = Path(directory) / "tree.tar"
        with tarfile.open(archive_path, "w") as archive:
            archive.add(path.resolve(), ".")
        upload_file(transport, key, archive_path, labels, on_progress, is_directory=True)


def upload_file(
    transport: Transport,
    key: Message,
    path: Path,
    labels: dict[str, str],
    on_progress: ProgressCallback | None,
    *,
    is_directory: bool = False,
) -> None:
    """Upload path as the artifact that key names, from wherever an earlier upload ended."""
    with path.open("rb") as file:
        digest = hashlib.file_digest(file, "sha256").hexdigest()
        size = file.tell()
        content = omit_unset(
            {"sizeBytes": size, "sha256": digest, "isDirectory": is_directory or None, "labels": labels}
        )
        response = transport.call("ArtifactService/CreateArtifact", key | content)
        offset, part = 0, b""  # An empty part asks where to resume.
        while not response["artifact"].get("complete"):
            replication_seconds = size / MIN_REPLICATION_BYTES_PER_SECOND if offset + len(part) == size else 0
            timeout = TRANSFER_SILENCE_SECONDS + replication_seconds
            request = key | {"offset": offset, "data": part}
            start_time = time.monotonic()
            response = transport.call("ArtifactService/UploadArtifact", request, timeout, codec=UPLOAD_ARTIFACT_CODEC)
            if (response["artifact"]["sha256"], response["artifact"].get("isDirectory", False)) != (
                digest,
                is_directory,
            ):
                raise UmbraError("already_exists", f"artifact {key['name']!r} was replaced during its upload")
            growth = PART_SECONDS / max(time.monotonic() - start_time, PART_SECONDS / 4)
            offset = int(response.get("nextOffset", 0))
            file.seek(offset)
            part_size = max(0, min(max(MIN_PART_BYTES, int(len(part) * growth)), MAX_PART_BYTES, size - offset))
            if len(part := file.read(part_size)) < part_size:
                raise OSError(f"{path} became shorter than {size} bytes during its upload")
            if on_progress:
                on_progress(offset, size)


def resolve_output_path(directory: Path, name: str) -> Path:
    """Return the path of an output, unless its name or a symbolic link leads out of directory."""
    path = directory / name
    if not path.parent.resolve().is_relative_to(directory.resolve()) or path.name == ".." or path == directory:
        raise ValueError(f"the output {name!r} would be written outside {directory}")
    return path


class FileDownload:
    """One output, which gets its path only once it matches its digest."""

    def __init__(self, key: Message, name: str, size: int, path: Path) -> None:
        self.name, self._size, self._path = name, size, path
        self._partial_path = path.with_name(format_hidden_name([key, name], "partial"))
        path.parent.mkdir(parents=True, exist_ok=True)
        self.offset = self._partial_path.stat().st_size if self._partial_path.exists() else 0
        self._is_resumed = self.offset > 0
        self.is_complete = False
        if self.offset > size:
            self._discard_content()

    def _discard_content(self) -> None:
        self._partial_path.unlink()
        self.offset, self._is_resumed = 0, False

    def append_data(self, data: bytes | memoryview) -> None:
        with self._partial_path.open("ab") as file:
            self.offset += file.write(data)

    def verify_content(self, expected_digest: str | None) -> None:
        """Complete the file, or discard it if bytes from an earlier download may be wrong."""
        self._partial_path.touch()  # An empty output has no data.
        actual_digest, actual_size, is_resumed = compute_sha256(self._partial_path), self.offset, self._is_resumed
        if actual_size == self._size and actual_digest == expected_digest:
            self._partial_path.replace(self._path)
            self.is_complete = True
            return
        self._discard_content()
        if not is_resumed:
            raise UmbraError(
                "data_loss",
                f"the download of {self.name!r} has {actual_size} bytes and sha256 {actual_digest},"
                f" expected {self._size} and {expected_digest}",
            )


def format_hidden_name(identity: object, suffix: str) -> str:
    return f".umbra-{hashlib.sha256(json.dumps(identity).encode()).hexdigest()[:32]}.{suffix}"


def download_artifact(transport: Transport, key: Message, path: Path) -> None:
    """Write the artifact that key names to path. It continues an earlier download."""
    artifact = transport.call("ArtifactService/GetArtifact", key)["artifact"]
    path.parent.mkdir(parents=True, exist_ok=True)
    with hold_lock_file(path.with_name(format_hidden_name(key, "lock"))):
        file = FileDownload(key, artifact["name"], int(artifact.get("sizeBytes", 0)), path)
        while not file.is_complete:
            file.append_data(b"")
            for response in transport.stream(
                "ArtifactService/ReadArtifact",
                lambda: key | {"offset": file.offset},
                TRANSFER_SILENCE_SECONDS,
                codec=READ_ARTIFACT_CODEC,
            ):
                file.append_data(response.get("data", b""))
            file.verify_content(artifact["sha256"])


def download_files(transport: Transport, key: Message, sizes: dict[str, int], directory: Path) -> list[Path]:
    """Write the outputs that sizes names below directory, and return their paths.

    It continues an earlier download, and waits for one that is in progress.
    A name that ends in "/" is an empty directory, whose path is not returned.
    """
    for name in sizes:
        if name.endswith("/"):
            resolve_output_path(directory, name).mkdir(parents=True, exist_ok=True)
    sizes = {name: size for name, size in sizes.items() if not name.endswith("/")}
    if not (paths := {name: resolve_output_path(directory, name) for name in sizes}):
        return []
    directory.mkdir(parents=True, exist_ok=True)
    with hold_lock_file(directory / format_hidden_name(key, "lock")):
        files = {name: FileDownload(key, name, size, paths[name]) for name, size in sizes.items()}
        while files:
            # The server lists every output for each call, so a call reads many.
            for batch in pack_batches(([{"name": name}] for name in files), MAX_OUTPUT_RANGES):
                pending = deque(files[entry["name"]] for entry in batch)
                read_files(transport, key | {"includeSha256": True}, pending)
            files = {name: file for name, file in files.items() if not file.is_complete}
    return list(paths.values())


def read_files(transport: Transport, request: Message, pending: deque[FileDownload]) -> None:
    """Read and verify each of pending, on one stream."""

    def get_request() -> Message:
        return request | {"ranges": [{"name": file.name, "offset": file.offset} for file in pending]}

    for piece in transport.stream(
        "OutputService/ReadOutputs", get_request, TRANSFER_SILENCE_SECONDS, codec=READ_OUTPUTS_CODEC
    ):
        while piece["name"] != pending[0].name:
            pending.popleft().verify_content(None)
        file = pending[0]
        if int(piece.get("offset", 0)) != file.offset:
            raise UmbraError("internal", f"a piece of {file.name!r} does not start at offset {file.offset}")
        if "sha256" in piece:
            pending.popleft().verify_content(piece["sha256"])
        else:
            file.append_data(piece.get("data", b""))
    while pending:
        pending.popleft().verify_content(None)


def compute_sha256(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
