"""The benchmarks of tools/benchmark.py. Each module has a `main`, and its docstring begins with a summary."""
