"""Updates a shared mapping in place, half of its pages at a time, and never calls msync."""

import hashlib
import mmap
import os
import subprocess
import time

PAGE_COUNT = 64

descriptor = os.open("pages", os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, (1 + PAGE_COUNT) * mmap.PAGESIZE)
mapping = mmap.mmap(descriptor, 0)


def rehash_pages(indexes: range) -> None:
    for index in indexes:
        offset = (1 + index) * mmap.PAGESIZE
        mapping[offset : offset + 32] = hashlib.sha256(mapping[offset : offset + 32] + bytes([index])).digest()


# The first page holds the number of completed steps.
print("first step", mapping[0], flush=True)
for step in range(mapping[0], int(os.environ["STEP_COUNT"])):
    rehash_pages(range(0, PAGE_COUNT, 2))
    time.sleep(float(os.environ["STEP_SECONDS"]))
    rehash_pages(range(1, PAGE_COUNT, 2))
    mapping[0] = step + 1
    subprocess.run(os.environ["CHECKPOINT_COMMAND"].split(), check=True)
with open("result", "w") as result:
    print(hashlib.sha256(mapping).hexdigest(), file=result)
