"""The shapes of the render wave that tools/farm_wave.py runs, so that nothing is tuned to one of them."""

from dataclasses import dataclass, field

Options = dict[str, int | str]

# A task reads 22 MB of assets: 200 small files, 640 tiles and a geometry cache.
FARM_TASK: Options = {"--small-files": 200, "--textures": 80, "--directory-per": "host"}
ASSETS_1_GIB: Options = {"--small-files": 4000, "--textures": 400, "--geometry-caches": 48}
ASSETS_2_GIB: Options = {"--small-files": 8000, "--textures": 840, "--geometry-caches": 80}


@dataclass
class Shape:
    """Options of `rowan bench assets`, `rowan bench render` and `rowan release mount`."""

    description: str
    assets: Options
    render: Options
    release: Options = field(default_factory=dict)


SHAPES = {
    "one-shot": Shape("all hosts read the same 1 GiB", ASSETS_1_GIB, FARM_TASK),
    "eight-shots": Shape("2 GiB in 8 parts with little overlap", ASSETS_2_GIB, FARM_TASK | {"--shot-count": 8}),
    "forty-shots": Shape("the same in 40 parts", ASSETS_2_GIB, FARM_TASK | {"--shot-count": 40}),
    "small-cache": Shape("2 GiB, ten times a host's disk cache", ASSETS_2_GIB, FARM_TASK,
                         {"--disk-cache-size": "200M"}),
    "light": Shape("176 MiB, of which a task reads 8 MB", {}, {}),
}


def merge_options(defaults: Options, words: list[str]) -> list[str]:
    """Returns the command line `words`, after those of `defaults` that it does not name."""
    names = {word.partition("=")[0] for word in words}
    return [word for name, value in defaults.items() if name not in names for word in (name, str(value))] + words
