# Runs the stages of .ci/run side by side, or one at a time on fewer than 16 cores.

mapfile -t cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)), sep="\n")')
is_parallel=$((${#cores[@]} >= 16))
log_directory="$(mktemp -d)"
trap 'rm -rf "$log_directory"' EXIT
stage_pids=()
stage_names=()

# Starts the command "$@" as a stage. `wait_for_stages` prints its output.
start_stage() {
    if ((!is_parallel)); then
        ("$@")
        return
    fi
    (
        SECONDS=0
        trap 'echo "Exit status $? after $SECONDS s"' EXIT
        "$@"
    ) >"$log_directory/${#stage_pids[@]}" 2>&1 &
    stage_pids+=($!)
    stage_names+=("$*")
}

# Waits for every started stage, and fails if one has failed.
wait_for_stages() {
    local index failed_names=()
    for index in "${!stage_pids[@]}"; do
        wait "${stage_pids[index]}" || failed_names+=("${stage_names[index]}")
        echo "=== ${stage_names[index]}"
        cat "$log_directory/$index"
    done
    stage_pids=()
    stage_names=()
    if ((${#failed_names[@]})); then
        printf 'Failed stage: %s\n' "${failed_names[@]}"
        return 1
    fi
}

# Runs the command "${@:3}" on the cores from eighth $1 up to eighth $2. Call it only as a stage.
run_on_cores() {
    if ((is_parallel)); then
        local start=$((${#cores[@]} * $1 / 8)) end=$((${#cores[@]} * $2 / 8)) stage_pid=$BASHPID
        taskset -pc "$(IFS=, && echo "${cores[*]:start:end-start}")" "$stage_pid" >/dev/null
    fi
    "${@:3}"
}
