#!/bin/bash
# Runs the reference workload on 3 replicas twice: without security, then with TLS, API keys and encrypted
# peer traffic. Prints the server cores of each run.
#
# Usage: security_cost.sh BINARY BASE_PORT [BENCH FLAGS...]
set -euo pipefail
binary=$(realpath "$1")
base_port=$2
shift 2
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"

# Runs in a subshell, whose exit stops the cluster.
measure_cluster() (
  scheme=$1
  shift
  "$binary" cluster up --replicas 3 --data-dir "$scheme" --base-port "$base_port" >/dev/null &
  cluster_pid=$!
  trap 'kill $cluster_pid; wait' EXIT
  until [ -f "$scheme/cluster.json" ]; do
    kill -0 $cluster_pid
    sleep 0.1
  done
  report=$("$binary" bench --url "$scheme://127.0.0.1:$base_port" --json \
    --cluster-file "$scheme/cluster.json" "$@")
  for name in server_cores search_p99_ms failed_requests; do
    printf '%s ' "$(grep -oE "\"$name\":[0-9.]+" <<<"$report" | sed -n 1p)"
  done
  echo "$scheme"
)

measure_cluster http "$@"

openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=tidegate \
  -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1 \
  -keyout key.pem -out certificate.pem 2>/dev/null
TIDEGATE_ADMIN_KEY=$(openssl rand -hex 32)
TIDEGATE_CLUSTER_SECRET=$(openssl rand -hex 32)
export TIDEGATE_ADMIN_KEY TIDEGATE_CLUSTER_SECRET TIDEGATE_API_KEY=$TIDEGATE_ADMIN_KEY
export TIDEGATE_TLS_CERT=certificate.pem TIDEGATE_TLS_KEY=key.pem TIDEGATE_TLS_CA=certificate.pem
measure_cluster https "$@"
