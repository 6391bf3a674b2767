"""Resumable uploads and downloads. Memory use does not depend on the size of a file."""

import hashlib
import json
import tarfile
import tempfile
from base64 import b64decode, b64encode
from collections.abc import Callable
from pathlib import Path

from umbra._lock import hold_lock_file
from umbra._model import Message, omit_unset
from umbra._transport import Transport, UmbraError

ProgressCallback = Callable[[int, int], None]
"""Receives the number of bytes that are done, and the total."""

UPLOAD_PART_BYTES = 2 << 20
TRANSFER_SILENCE_SECONDS = 30
# The answer to the last part of an upload waits for the whole file to be replicated.
MIN_REPLICATION_BYTES_PER_SECOND = 1e6


def upload_directory(transport: Transport, key: Message, path: Path, on_progress: ProgressCallback | None) -> None:
    """Upload the tree at path as an archive that jobs see unpacked."""
    with tempfile.TemporaryDirectory() as directory:
        archive_path = Path(directory) / "tree.tar"
        with tarfile.open(archive_path, "w") as archive:
            archive.add(path.resolve(), ".")
        upload_file(transport, key, archive_path, on_progress, is_directory=True)


def upload_file(
    transport: Transport, key: Message, path: Path, on_progress: ProgressCallback | None, *, is_directory: bool = False
) -> None:
    """Upload path as the artifact that key names, from wherever an earlier upload ended."""
    with path.open("rb") as file:
        digest = hashlib.file_digest(file, "sha256").hexdigest()
        size = file.tell()
        content = omit_unset({"sizeBytes": size, "sha256": digest, "isDirectory": is_directory or None})
        response = transport.call("ArtifactService/CreateArtifact", key | content)
        offset, part = 0, b""  # An empty part asks where to resume.
        while not response["artifact"].get("complete"):
            replication_seconds = size / MIN_REPLICATION_BYTES_PER_SECOND if offset + len(part) == size else 0
            timeout = TRANSFER_SILENCE_SECONDS + replication_seconds
            request = key | {"offset": offset, "data": b64encode(part).decode()}
            response = transport.call("ArtifactService/UploadArtifact", request, timeout)
            offset = int(response.get("nextOffset", 0))
            file.seek(offset)
            part_size = max(0, min(UPLOAD_PART_BYTES, size - offset))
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


def download_output(transport: Transport, key: Message, name: str, size: int, path: Path) -> None:
    """Write an output to path, which appears only once it matches its digest.

    It continues an earlier download, and waits for one that is in progress.
    """
    identity = hashlib.sha256(json.dumps([key, name]).encode()).hexdigest()
    partial_path = path.with_name(f".umbra-{identity[:32]}.partial")
    path.parent.mkdir(parents=True, exist_ok=True)
    with hold_lock_file(partial_path.with_suffix(".lock")):
        if partial_path.exists():
            if partial_path.stat().st_size <= size:
                expected_digest = append_output(transport, key, name, partial_path)
                if compute_sha256(partial_path) == expected_digest:
                    partial_path.replace(path)
                    return
            partial_path.unlink()
        expected_digest = append_output(transport, key, name, partial_path)
        actual_digest, actual_size = compute_sha256(partial_path), partial_path.stat().st_size
        # A server of release 0.1.0 sends no digest.
        if actual_size != size or expected_digest not in (actual_digest, None):
            partial_path.unlink()
            raise UmbraError(
                "data_loss",
                f"the download of {name!r} has {actual_size} bytes and sha256 {actual_digest},"
                f" expected {size} and {expected_digest}",
            )
        partial_path.replace(path)


def append_output(transport: Transport, key: Message, name: str, path: Path) -> str | None:
    """Append to path the part of an output that follows its present size, and return the whole output's digest."""
    try:
        return append_pieces(transport, key | {"includeSha256": True}, name, path)
    except UmbraError as error:
        if 'unknown field "includeSha256"' not in error.message:
            raise
    return append_pieces(transport, key, name, path)  # The server runs release 0.1.0.


def append_pieces(transport: Transport, request: Message, name: str, path: Path) -> str | None:
    digest = None
    with path.open("ab") as file:

        def get_request() -> Message:
            return request | {"ranges": [{"name": name, "offset": file.tell()}]}

        for piece in transport.stream("OutputService/ReadOutputs", get_request, TRANSFER_SILENCE_SECONDS):
            if int(piece.get("offset", 0)) != file.tell():
                raise UmbraError("internal", f"a piece of {name!r} does not start at offset {file.tell()}")
            file.write(b64decode(piece.get("data", "")))
            digest = piece.get("sha256")
    return digest


def compute_sha256(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
