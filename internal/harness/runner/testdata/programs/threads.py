"""Diffuses heat over a grid with NumPy, in four threads that meet at a barrier. It writes no file until its end."""

import hashlib
import os
import threading
import time

import numpy

THREAD_COUNT, ROW_COUNT = 4, 256
grids = numpy.random.default_rng(1).random((2, ROW_COUNT + 2, 1024))
barrier = threading.Barrier(THREAD_COUNT)


def update_rows(index):
    start, end = 1 + index * ROW_COUNT // THREAD_COUNT, 1 + (index + 1) * ROW_COUNT // THREAD_COUNT
    for step in range(int(os.environ["STEP_COUNT"])):
        old, new = grids[step % 2], grids[1 - step % 2]
        new[start:end] = numpy.sqrt((old[start - 1 : end - 1] + old[start:end] + old[start + 1 : end + 1]) / 3)
        time.sleep(float(os.environ["STEP_SECONDS"]) * (index + 1) / THREAD_COUNT)
        barrier.wait()


print("first step 0", flush=True)
threads = [threading.Thread(target=update_rows, args=[index]) for index in range(THREAD_COUNT)]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
with open("result", "w") as result:
    print(hashlib.sha256(grids.tobytes()).hexdigest(), file=result)
