"""Generates `tidegate._messages_pb2` from the server's protobuf file at build time."""

import re
import tempfile
from pathlib import Path
from typing import Any

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface

PROTO_PATH = "../../crates/proto/proto/tidegate/v1/tidegate.proto"

# Each replacement leaves the wire format unchanged. With `bytes`, NumPy and orjson buffers are
# copied once instead of being converted element by element. The private package name avoids a
# conflict with code that an application generates from the same file. The requests between
# nodes are left out.
REPLACEMENTS = {
    r"// Internal:[^}]*": "",
    r"\brepeated float\b": "bytes",
    r"\bstring (attributes|filter|delete_filter)\b": r"bytes \1",
    r"\bpackage tidegate\.v1;": "package tidegate.python;",
}


def read_with_imports(path: Path, included_paths: set[Path]) -> str:
    """Return the text of `path`, with each import replaced by that file's definitions."""

    def include_file(match: re.Match[str]) -> str:
        imported_path = path.with_name(Path(match[1]).name)
        if imported_path in included_paths:
            return ""
        included_paths.add(imported_path)
        text = read_with_imports(imported_path, included_paths)
        return re.sub(r"(?m)^(syntax|package|option) .*", "", text)

    return re.sub(r'(?m)^import "([^"]*)";', include_file, path.read_text())


class GenerateMessagesHook(BuildHookInterface):  # type: ignore[type-arg]
    """Runs before each build."""

    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        """Write the generated module and its type stub into the source tree."""
        proto_path = Path(self.root, PROTO_PATH)
        if not proto_path.exists():
            return  # A source distribution already contains the generated files.
        text = read_with_imports(proto_path, set())
        for pattern, replacement in REPLACEMENTS.items():
            text = re.sub(pattern, replacement, text)
        output_directory = Path(self.root, "src")
        with tempfile.TemporaryDirectory() as directory:
            input_path = Path(directory, "tidegate", "_messages.proto")
            input_path.parent.mkdir()
            input_path.write_text(text)
            outputs = [f"--python_out={output_directory}", f"--pyi_out={output_directory}"]
            if protoc.main(["protoc", f"-I{directory}", *outputs, str(input_path)]) != 0:
                raise RuntimeError(f"protoc failed on {proto_path}")
