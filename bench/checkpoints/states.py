"""Seeded job states. Each generator writes the first version to a directory, and returns a function that updates it.

That function returns the number of changed bytes. Generators of real files ignore size_bytes.
"""

import os
import shutil
import sqlite3
import subprocess
import warnings
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path

import numpy as np

Update = Callable[[], int]

BLOCK_BYTES = 4_000_000
PAGE_BYTES = 4096
# Debian's proj-data has the EPSG registry and the EGM96 geoid.
PROJ_DIRECTORY = Path("/usr/share/proj")


def generate_text(size_bytes: int, seed: int) -> Iterator[bytes]:
    """Yield JSON lines with a timestamp, a random trace ID and fields of skewed frequency, in blocks."""
    decimals = np.array([b"%05d" % value for value in range(100_000)])
    hexadecimals = np.array([b"%04x" % value for value in range(65_536)])
    events = np.array([
        b'","level":"%s","event":"%s","path":"/scenes/%d/tile-%d","elapsed_us":1'
        % (b"warn" if value % 17 == 5 else b"info", [b"read", b"decode", b"reproject", b"write"][value % 4], value * 7919 % 977, value)
        for value in range(4096)
    ])
    line_count = BLOCK_BYTES // 100
    for index, offset in enumerate(range(0, size_bytes, BLOCK_BYTES)):
        random = np.random.default_rng([seed, index])
        timestamps = index * 10**6 + np.sort(random.integers(10**6, size=line_count))
        columns = [
            np.full(line_count, b'{"time":179'), decimals[timestamps // 10**5], decimals[timestamps % 10**5],
            np.full(line_count, b',"trace":"'), hexadecimals[random.integers(65_536, size=(line_count, 3))],
            events[(random.random(line_count) ** 4 * len(events)).astype(int)],
            decimals[random.integers(100_000, size=line_count)], np.full(line_count, b"}\n"),
        ]
        lines = np.hstack([column.view(np.uint8).reshape(line_count, -1) for column in columns])
        yield lines[lines != 0][: min(BLOCK_BYTES, size_bytes - offset)].tobytes()


def write_blocks(path: Path, blocks: Iterator[bytes], mode: str = "wb") -> int:
    with open(path, mode) as file:
        return sum(map(file.write, blocks))


def count_changed_page_bytes(path: Path, change: Callable[[], object]) -> int:
    def hash_pages() -> list[int]:
        with open(path, "rb") as file:
            return list(map(hash, iter(lambda: file.read(PAGE_BYTES), b"")))

    before = hash_pages()
    change()
    after = hash_pages()
    return PAGE_BYTES * (sum(old != new for old, new in zip(before, after)) + max(0, len(after) - len(before)))


def generate_sqlite(directory: Path, size_bytes: int) -> Update:
    """One row is updated in each of about 1% of the pages."""
    path, row_bytes = directory / "state.db", 400

    def generate_rows(row_count: int, seed: int) -> Iterator[bytes]:
        for block in generate_text(row_count * row_bytes, seed):
            yield from (block[offset : offset + 380] for offset in range(0, len(block), row_bytes))

    row_count = size_bytes // 410
    with closing(sqlite3.connect(path)) as database, database:
        database.executescript("PRAGMA journal_mode=OFF; CREATE TABLE items(id INTEGER PRIMARY KEY, version INTEGER, document BLOB)")
        database.executemany("INSERT INTO items VALUES(NULL, 2, ?)", zip(generate_rows(row_count, 1)))

    def update_rows() -> None:
        row_ids = np.random.default_rng(2).choice(row_count, size_bytes // PAGE_BYTES // 100, replace=False) + 1
        with closing(sqlite3.connect(path)) as database, database:
            database.executemany("UPDATE items SET version=3, document=? WHERE id=?", zip(generate_rows(len(row_ids), 3), row_ids.tolist()))

    return lambda: count_changed_page_bytes(path, update_rows)


def generate_raster(directory: Path, size_bytes: int) -> Update:
    """A row-major uint16 image of a smooth field with noise. A window of 10% by 10% is recalibrated."""
    path, width, block_rows = directory / "raster.raw", 31_250, 64
    columns = np.arange(width, dtype=np.float32)

    def generate_block(index: int) -> bytes:
        rows = np.arange(index * block_rows, (index + 1) * block_rows, dtype=np.float32)[:, None]
        field = 2000 + 900 * np.sin(columns / 811) * np.cos(rows / 577) + 200 * np.sin(columns / 37) * np.sin(rows / 53)
        return (field + 8 * np.random.default_rng([13, index]).standard_normal(field.shape, np.float32)).astype(np.uint16).tobytes()

    def recalibrate_window() -> int:
        pixels = np.memmap(path, np.uint16, "r+").reshape(-1, width)
        window = pixels[len(pixels) // 3 :, width // 3 :][: len(pixels) // 10, : width // 10]
        window += 300
        path.touch()  # tmpfs does not update the time for a store through mmap, and rsync and restic would skip the file.
        return window.nbytes

    write_blocks(path, map(generate_block, range(size_bytes // BLOCK_BYTES)))
    return recalibrate_window


def generate_weights(directory: Path, size_bytes: int) -> Update:
    """Every float32 weight, from N(0, 0.02), gets a step from N(0, 0.00001)."""
    path = directory / "weights.bin"

    def generate_blocks(step_deviation: float) -> Iterator[bytes]:
        for index in range(size_bytes // BLOCK_BYTES):
            weights, steps = np.random.default_rng([4, index]).standard_normal((2, BLOCK_BYTES // 4), np.float32)
            yield (weights * np.float32(0.02) + steps * np.float32(step_deviation)).tobytes()

    write_blocks(path, generate_blocks(0))
    return lambda: write_blocks(path, generate_blocks(1e-5))


def generate_log(directory: Path, size_bytes: int) -> Update:
    """1% is appended."""
    write_blocks(directory / "events.log", generate_text(size_bytes, 6))
    return lambda: write_blocks(directory / "events.log", generate_text(size_bytes // 100, 7), "ab")


def generate_insertion(directory: Path, size_bytes: int) -> Update:
    """1,000 bytes are inserted at offset 0 of a text file."""
    path, replacement = directory / "records.json", directory / "records.tmp"

    def insert_text() -> int:
        inserted_bytes = write_blocks(replacement, generate_text(1000, 12))
        with open(path, "rb") as source, open(replacement, "ab") as destination:
            shutil.copyfileobj(source, destination)
        os.replace(replacement, path)
        return inserted_bytes

    write_blocks(path, generate_text(size_bytes, 11))
    return insert_text


def generate_shards(directory: Path, size_bytes: int) -> Update:
    """One page changes in one of 128 files of random bytes."""
    random = np.random.default_rng(14)
    for index in range(128):
        (directory / f"{index}.bin").write_bytes(random.bytes(size_bytes // 128))
    return lambda: write_blocks(directory / "64.bin", iter([random.bytes(PAGE_BYTES)]), "r+b")


def generate_epsg(directory: Path, _size_bytes: int) -> Update:
    """The real EPSG registry in SQLite. One of 100 extents gets a longer description."""
    path = Path(shutil.copy(PROJ_DIRECTORY / "proj.db", directory))

    def update_rows() -> None:
        with closing(sqlite3.connect(path)) as database, database:
            database.execute("UPDATE extent SET description = description || ' Surveyed again.' WHERE code % 100 = 7")

    return lambda: count_changed_page_bytes(path, update_rows)


def generate_geotiff(directory: Path, _size_bytes: int) -> Update:
    """The real EGM96 geoid, which gdalwarp resamples to a tiled float32 GeoTIFF. It then warps one window again, with another kernel."""
    path, window = directory / "geoid.tif", "/vsistdin/"
    subprocess.run(["gdalwarp", "-q", "-r", "cubic", "-ts", "10000", "5000", "-co", "TILED=YES", PROJ_DIRECTORY / "egm96_15.gtx", path], check=True)
    description = subprocess.check_output(["gdal_translate", "-q", "-of", "VRT", "-srcwin", "500", "250", "144", "72", PROJ_DIRECTORY / "egm96_15.gtx", "/vsistdout/"])
    return lambda: count_changed_page_bytes(path, lambda: subprocess.run(["gdalwarp", "-q", "-r", "bilinear", window, path], input=description, check=True))


def generate_model(directory: Path, _size_bytes: int) -> Update:
    """A float32 perceptron and its Adam moments, really trained on scikit-learn's digits, after three and after four epochs."""
    from sklearn.datasets import load_digits
    from sklearn.neural_network import MLPClassifier

    images, labels = load_digits(return_X_y=True)
    model = MLPClassifier((2048, 2048), random_state=1, max_iter=3, warm_start=True)

    def save_model() -> int:
        np.savez(directory / "model.npz", *model.coefs_, *model.intercepts_, *model._optimizer.ms, *model._optimizer.vs)
        return (directory / "model.npz").stat().st_size

    def train_epoch() -> int:
        model.partial_fit(images.astype(np.float32) / 16, labels)
        return save_model()

    with warnings.catch_warnings(action="ignore"):  # The model has not converged.
        model.fit(images.astype(np.float32) / 16, labels)
    save_model()
    return train_epoch


GENERATORS: dict[str, Callable[[Path, int], Update]] = {
    "sqlite": generate_sqlite, "raster": generate_raster, "weights": generate_weights, "log": generate_log, "insertion": generate_insertion,
    "shards": generate_shards, "epsg": generate_epsg, "geotiff": generate_geotiff, "model": generate_model,
}
