id: tiles
power: 120W
min-power: 60W
duration: 2m
max-duration: 20m
deadline: 2h
input: [tiler, scene.png]
output: [SHA256SUMS]
command: [/umbra/inputs/tiler, /umbra/inputs/scene.png]
