"""Compiles the C sources in this directory, which inject faults of the operating system."""

import subprocess
from pathlib import Path

from cluster_harness import Node


def compile_source(name: str, node: Node, *flags: str) -> str:
    """Compile `name`.c beside the data directory of `node`, and return the output's path."""
    output_path = f"{node.directory}.{name}"
    source_path = Path(__file__).with_name(f"{name}.c")
    subprocess.run(["cc", "-o", output_path, source_path, *flags], check=True)
    return output_path


def compile_shim(name: str, node: Node) -> str:
    """Compile `name`.c as a library for LD_PRELOAD, and return its path."""
    return compile_source(name, node, "-shared", "-fPIC", "-ldl")
