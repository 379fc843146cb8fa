#!/usr/bin/env bash
# Lints and packs the package, then type-checks and runs the tests against the installed tarball.
# The argument `lint` stops before the tests, and `test` then only runs them.
# TIDEGATE_BINARY names the server binary; by default it is built with Cargo.
# One test needs `chromium`.
set -euo pipefail
cd "$(dirname "$0")"

export PATH="$PWD/.node/bin:$PATH" # Where .ci/install-node may have installed Node.

if [ "${1:-}" != test ]; then
    npm ci --silent --no-audit --no-fund
    node_modules/.bin/biome ci --error-on-warnings
    rm -rf build dist
    mkdir build
    cp -r tests benchmarks build
    echo '{"private": true, "type": "module"}' >build/package.json
    npm pack --loglevel=error --pack-destination build
    (cd build && npm install --silent --no-audit --no-fund ./tidegate-*.tgz)
    node_modules/.bin/tsc --project build/tests
fi

if [ "${1:-}" != lint ]; then
    if [ -z "${TIDEGATE_BINARY:-}" ]; then
        cargo build --quiet --workspace --bins
        TIDEGATE_BINARY="$(realpath "${CARGO_TARGET_DIR:-../../target}")/debug/tidegate"
    fi
    export TIDEGATE_BINARY
    node --test --test-concurrency=1 --test-timeout=300000 --test-reporter=spec build/tests/*.test.js
fi
