defaults:
  group: mandelbrot
  image: mosaic.tar
  power: 400W
  memory: 128MiB
  state: 8MiB
  deadline: 2h
  checkpoints: explicit
tasks:
  - id: tile
    array: 200
    duration: 2s
    command: [/bin/mosaic, tile]
    output: [tile.png]
  - id: mosaic
    duration: 30s
    input: [{task: tile}]
    command: [/bin/mosaic, merge]
    output: [mosaic.png]
