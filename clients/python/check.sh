#!/usr/bin/env bash
# Lints, type-checks and tests the Python package and the help-desk example against a real cluster.
# The argument `lint` only installs and lints, and `test` then only tests.
# TIDEGATE_BINARY names the server binary; by default it is built with Cargo.
set -euo pipefail
cd "$(dirname "$0")"

example=../../examples/helpdesk
[ -d .venv ] || python3 -m venv .venv
# shellcheck source=/dev/null
source .venv/bin/activate

if [ "${1:-}" != test ]; then
    pip install --quiet --disable-pip-version-check --editable '.[dev]' -r "$example/requirements.txt"
    ruff format --config pyproject.toml --check . "$example"
    ruff check --config pyproject.toml . "$example"
    mypy src tests benchmarks "$example"
fi

if [ "${1:-}" != lint ]; then
    if [ -z "${TIDEGATE_BINARY:-}" ]; then
        cargo build --quiet --workspace --bins
        TIDEGATE_BINARY="$(realpath "${CARGO_TARGET_DIR:-../../target}")/debug/tidegate"
        export TIDEGATE_BINARY
    fi
    pytest --quiet
fi
