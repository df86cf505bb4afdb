"""Runs the performance scenarios and summarizes them. See docs/benchmarks.md."""
