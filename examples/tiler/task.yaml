id: tiles
power: 120W
min-power: 60W
duration: 2m
max-duration: 20m
deadline: 2h
input: [tiler, scene.png]
output: [SHA256SUMS]
env:
  # Resume only from the start or from a commit, also before the first one.
  UMBRA_CHECKPOINTS: explicit
command: [/umbra/inputs/tiler, /umbra/inputs/scene.png]
