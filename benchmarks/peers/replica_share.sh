#!/bin/bash
# Runs three replicas at one share each, and prints the load generator's report as JSON.
# Usage: replica_share.sh TIDEGATE_BINARY [BENCH_FLAGS...]
# To compare builds, set GENERATOR to the binary that generates the load, THREADS to each replica's
# thread count, and LOADS to SEARCH_RATE,WRITE_RATE pairs, which run in turn on the same rows.
set -euo pipefail

binary=$1
shift
directory=$(mktemp -d)
"$binary" cluster up --replicas 3 --base-port "${BASE_PORT:-7420}" --data-dir "$directory" \
    -- --threads "${THREADS:-4}" >&2 &
cluster_pid=$!
trap 'kill $cluster_pid; wait $cluster_pid; rm -rf "$directory"' EXIT

url=http://127.0.0.1:${BASE_PORT:-7420}
until [ -e "$directory/cluster.json" ]; do
    kill -0 $cluster_pid
    sleep 0.1
done
for load in ${LOADS:-37500,30000}; do
    "${GENERATOR:-$binary}" bench --url "$url" --cluster-file "$directory/cluster.json" --reuse \
        --search-rate "${load%,*}" --write-rate "${load#*,}" --json "$@"
done
