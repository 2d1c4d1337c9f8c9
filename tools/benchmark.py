#!/usr/bin/python3
"""Usage: tools/benchmark.py [NAME] [OPTION...]

Runs the benchmark NAME (default: standard) on new local clusters. `tools/benchmark.py NAME --help` lists its options.
"""

import importlib
import pkgutil
import sys
from types import ModuleType

import benchmarks

NAMES = [module.name.replace("_", "-") for module in pkgutil.iter_modules(benchmarks.__path__)]


def import_benchmark(name: str) -> ModuleType:
    return importlib.import_module(f"benchmarks.{name.replace('-', '_')}")


def print_help() -> None:
    print(__doc__)
    for name in NAMES:
        print(f"  {name:16}{str(import_benchmark(name).__doc__).splitlines()[0]}")


def main() -> None:
    if sys.argv[1:] in (["-h"], ["--help"]):
        return print_help()
    name = sys.argv.pop(1) if sys.argv[1:] and not sys.argv[1].startswith("-") else "standard"
    if name not in NAMES:
        sys.exit(f"unknown benchmark {name!r}; the benchmarks are {', '.join(NAMES)}")
    sys.argv[0] += f" {name}"
    sys.exit(import_benchmark(name).main())


if __name__ == "__main__":
    main()
