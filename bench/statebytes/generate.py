#!/usr/bin/env python3
"""Write job states for bench/statebytes. It needs NumPy and scikit-image.

Usage: generate.py OUTPUT_DIRECTORY openb_pod_list_default.csv

Each state has three directories: `first`, `second` after about a tenth more work,
and `sibling`, the same program on another seed.
"""

import csv
import json
import pathlib
import random
import sqlite3
import sys

import numpy
import skimage

with open(sys.argv[2]) as trace:
    ROWS = list(csv.reader(trace))[1:]


def write_database(directory, generator, step_count):
    """Load the trace, and then insert samples and update totals under two indexes."""
    database = sqlite3.connect(directory / "state.db")
    database.execute("create table pod(name primary key, spec, total)")
    database.executemany("insert into pod values(?, ?, 0)", [(row[0], ",".join(row)) for row in ROWS])
    database.execute("create table sample(time integer primary key, pod, phase, load)")
    database.execute("create index sample_by_pod on sample(pod)")
    for time in range(step_count * 40_000):
        row, load = generator.choice(ROWS), generator.random()
        database.execute("insert into sample values(?, ?, ?, ?)", (time, row[0], row[7], load))
        database.execute("update pod set total = total + ? where name = ?", (load, row[0]))
    database.commit()


def write_grid(directory, generator, step_count):
    """Diffuse heat from a photograph, in float64."""
    grid = numpy.kron(skimage.data.camera(), numpy.ones((4, 4))) * generator.uniform(0.5, 1)
    for _ in range(step_count * 3):
        grid += 0.23 * (sum(numpy.roll(grid, shift, axis) for shift in (1, -1) for axis in (0, 1)) - 4 * grid)
    numpy.save(directory / "grid.npy", grid)


def write_weights(directory, generator, step_count):
    """Perturb the last layer of a float32 model, whose other layers are frozen and common to all seeds."""
    layers = numpy.random.default_rng(0).normal(0, 0.02, (8, 1024, 1024)).astype("float32")
    layers[-1] += numpy.random.default_rng(generator.getrandbits(32)).normal(0, 1e-3 * step_count, layers[-1].shape)
    numpy.save(directory / "weights.npy", layers)


def list_images(generator, step_count):
    names = ["hubble_deep_field", "retina", "rocket", "moon", "astronaut", "coffee", "chelsea", "gravel", "grass", "brick", "cell"]
    images = [getattr(skimage.data, name)() for name in names[:step_count]]
    return [numpy.roll(image, generator.randrange(1, 200), 1) for image in images]


def write_raw_images(directory, generator, step_count):
    for index, image in enumerate(list_images(generator, step_count)):
        numpy.save(directory / f"{index}.npy", image)


def write_png_images(directory, generator, step_count):
    for index, image in enumerate(list_images(generator, step_count)):
        skimage.io.imsave(directory / f"{index}.png", image, check_contrast=False)


def write_log(directory, generator, step_count):
    with open(directory / "job.log", "w") as log:
        for index in range(step_count * 20_000):
            row = generator.choice(ROWS)
            print(json.dumps({"time": 1.8e9 + index / 7, "pod": row[0], "phase": row[7], "seconds": generator.expovariate(1)}), file=log)


def write_document(directory, generator, step_count):
    """Serialize results by group again. A step adds to two of the groups, and so shifts the others."""
    groups = {group: [] for group in range(22)}
    for group in generator.sample(list(groups), 22)[: 2 * step_count]:
        groups[group] = [[*generator.choice(ROWS), generator.random()] for _ in range(10_000)]
    (directory / "results.json").write_text(json.dumps(groups))


for write_state in write_database, write_grid, write_weights, write_raw_images, write_png_images, write_log, write_document:
    for version, seed, step_count in ("first", 1, 10), ("second", 1, 11), ("sibling", 2, 10):
        path = pathlib.Path(sys.argv[1], write_state.__name__.removeprefix("write_"), version)
        path.mkdir(parents=True)
        write_state(path, random.Random(seed), step_count)
