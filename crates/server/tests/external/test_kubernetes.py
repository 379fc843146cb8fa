"""Validates deploy/kubernetes, and runs its pods as local processes."""

import re
import shutil
import signal
import time
import tomllib
from collections.abc import Callable, Iterator
from http import HTTPStatus
from pathlib import Path
from typing import Any

import kubernetes_validate  # type: ignore[import-untyped]
import pytest
from local_pods import (
    DOCKERFILE,
    REPOSITORY_ROOT,
    LocalKubernetes,
    Pod,
    enter_private_namespaces,
    list_image_instructions,
    load_resources,
)
from request_ids import create_request_id

TIMEOUT_SECONDS = 60
# Longer than the 4 s for which a node without a flush record ignores its peers' reports.
OUTAGE_SECONDS = 6


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"condition is false after {TIMEOUT_SECONDS} s"
        time.sleep(0.05)


def wait_for_probe(probe_name: str, pods: list[Pod]) -> None:
    wait_until(lambda: all(pod.run_probe(probe_name) for pod in pods))


def send_request(
    kubernetes: LocalKubernetes, pod: Pod, method: str, path: str, body: object = None
) -> Any:
    api_key = kubernetes.read_secret("tidegate-keys", "write-key")
    status_code, response = pod.send_request(method, path, body, api_key)
    assert status_code == HTTPStatus.OK, response
    return response


def get_status(kubernetes: LocalKubernetes, pod: Pod) -> Any:
    return send_request(kubernetes, pod, "GET", "/v1/status")


def write_row(kubernetes: LocalKubernetes, pod: Pod, row_id: str) -> None:
    body = {
        "upserts": [{"id": row_id, "vector": [1, 0]}],
        "timeout_ms": 30_000,
        "request_id": create_request_id(),
    }
    send_request(kubernetes, pod, "POST", "/v1/collections/notes/write", body)


def search_row_ids(kubernetes: LocalKubernetes, pod: Pod) -> set[str]:
    body = {"vector": [1, 0], "k": 10, "consistency": "strong", "timeout_ms": 30_000}
    response = send_request(kubernetes, pod, "POST", "/v1/collections/notes/search", body)
    return {hit["id"] for hit in response["hits"]}


def start_replicas(kubernetes: LocalKubernetes, indexes: list[int]) -> list[Pod]:
    """Returns the new pods once they have loaded their rows."""
    pods = [kubernetes.start_replica(index) for index in indexes]
    wait_for_probe("livenessProbe", pods)

    def is_loading(pod: Pod) -> bool:
        progress = get_status(kubernetes, pod)["catch_up"]
        return progress is not None and progress["phase"] == "loading"

    wait_until(lambda: not any(map(is_loading, pods)))
    return pods


def run_init_job(kubernetes: LocalKubernetes) -> int:
    return kubernetes.start_init_job().process.wait(TIMEOUT_SECONDS)


def run_command(kubernetes: LocalKubernetes, command: str) -> None:
    """Runs the shell `command` with the environment and mounts of tidegate-0."""
    assert kubernetes.start_replica(0, ["sh", "-c", command]).process.wait(TIMEOUT_SECONDS) == 0


@pytest.fixture
def kubernetes(tmp_path: Path) -> Iterator[LocalKubernetes]:
    with enter_private_namespaces():
        kubernetes = LocalKubernetes(tmp_path)
        yield kubernetes
        kubernetes.stop_pods()


@pytest.fixture
def pods(kubernetes: LocalKubernetes) -> list[Pod]:
    """Returns the pods of a cluster with the row `first`. The Job starts before they exist."""
    job = kubernetes.start_init_job()
    replica_count = kubernetes.resources["StatefulSet/tidegate"]["spec"]["replicas"]
    pods = start_replicas(kubernetes, list(range(replica_count)))
    assert job.process.wait(TIMEOUT_SECONDS) == 0
    wait_for_probe("readinessProbe", pods)
    settings = {"dimension": 2, "metric": "cosine", "timeout_ms": 30_000}
    send_request(kubernetes, pods[0], "PUT", "/v1/collections/notes", settings)
    write_row(kubernetes, pods[0], "first")
    return pods


@pytest.mark.parametrize("version", ["1.35", "1.37"])
def test_manifests_match_schema(version: str) -> None:
    resources = load_resources()
    for resource in resources.values():
        kubernetes_validate.validate(resource, version, strict=True)
    resources["StatefulSet/tidegate"]["spec"]["template"]["spec"]["unknownField"] = 1
    with pytest.raises(kubernetes_validate.ValidationError):
        kubernetes_validate.validate(resources["StatefulSet/tidegate"], version, strict=True)


def test_selectors_match_replicas_and_not_init_job() -> None:
    specs = {name: resource.get("spec") for name, resource in load_resources().items()}
    template = specs["StatefulSet/tidegate"]["template"]
    job_labels = specs["Job/tidegate-init"]["template"]["metadata"]["labels"]
    for selector in [
        specs["Service/tidegate"]["selector"],
        specs["Service/tidegate-nodes"]["selector"],
        specs["PodDisruptionBudget/tidegate"]["selector"]["matchLabels"],
        specs["StatefulSet/tidegate"]["selector"]["matchLabels"],
        template["spec"]["topologySpreadConstraints"][0]["labelSelector"]["matchLabels"],
    ]:
        assert selector.items() <= template["metadata"]["labels"].items()
        assert not selector.items() <= job_labels.items()


def test_controllers_allow_quorum() -> None:
    resources = load_resources()
    spec = resources["StatefulSet/tidegate"]["spec"]
    service = resources[f"Service/{spec['serviceName']}"]["spec"]
    assert spec["podManagementPolicy"] == "Parallel"
    assert service["clusterIP"] == "None" and service["publishNotReadyAddresses"]
    budget = resources["PodDisruptionBudget/tidegate"]["spec"]
    assert 0 < 2 * budget["maxUnavailable"] < spec["replicas"]


def test_dockerfile_matches_workspace_and_manifest() -> None:
    workspace = tomllib.loads((REPOSITORY_ROOT / "Cargo.toml").read_text())["workspace"]
    assert re.findall(r"/rust:([\d.]+)", DOCKERFILE) == [workspace["package"]["rust-version"]]
    pod_spec = load_resources()["StatefulSet/tidegate"]["spec"]["template"]["spec"]
    expected_user = "{runAsUser}:{runAsGroup}".format_map(pod_spec["securityContext"])
    assert list_image_instructions("USER") == [expected_user]


def test_rolling_update_keeps_rows(kubernetes: LocalKubernetes, pods: list[Pod]) -> None:
    members = get_status(kubernetes, pods[0])["members"]
    assert [member["zone"] for member in members] == ["zone-0", "zone-1", "zone-2"]
    assert pods[0].send_request("GET", "/v1/status")[0] == HTTPStatus.UNAUTHORIZED
    for index in [2, 1, 0]:
        pods[index].stop(signal.SIGTERM)
        assert pods[index].process.returncode == 0
        write_row(kubernetes, pods[index - 1], f"row-{index}")
        pods[index] = kubernetes.start_replica(index)
        wait_for_probe("readinessProbe", pods)
    for pod in pods:
        assert search_row_ids(kubernetes, pod) == {"first", "row-0", "row-1", "row-2"}
    run_command(kubernetes, "tidegate status")
    run_command(kubernetes, "tidegate backup - | tidegate restore - --dry-run")


def test_cluster_grows_and_shrinks(kubernetes: LocalKubernetes, pods: list[Pod]) -> None:
    files = kubernetes.resources["ConfigMap/tidegate"]["data"]
    new_indexes = [3, 4, 5]
    urls = [f"https://tidegate-{index}.tidegate-nodes.tidegate.svc:7420" for index in new_indexes]
    new_lines = "".join(f'  "{url}",\n' for url in urls)
    files["tidegate.toml"] = files["tidegate.toml"].replace("]", f"{new_lines}]")
    kubernetes.project_config_map("tidegate")
    new_pods = start_replicas(kubernetes, new_indexes)
    for url in urls:
        # The command is refused until enough nodes have reread their seeds.
        run_command(kubernetes, f"until tidegate member add {url}; do sleep 1; done")
    wait_for_probe("readinessProbe", new_pods)
    assert search_row_ids(kubernetes, new_pods[-1]) == {"first"}
    for index in reversed(new_indexes):
        run_command(kubernetes, f"tidegate member remove r{index}")
    for pod in new_pods:
        pod.stop()
    write_row(kubernetes, pods[0], "second")


def test_replacement_with_mount_recovers_while_member_is_down(
    kubernetes: LocalKubernetes, pods: list[Pod]
) -> None:
    pods.pop().stop()
    for signal_number in [signal.SIGTERM, signal.SIGKILL]:
        pods[1].stop(signal_number)
        pods[1] = kubernetes.start_replica(1)
        wait_for_probe("readinessProbe", pods)
        write_row(kubernetes, pods[1], signal_number.name)
    assert search_row_ids(kubernetes, pods[1]) == {"first", "SIGTERM", "SIGKILL"}


def test_replacement_without_mount_waits_for_stopped_member(
    kubernetes: LocalKubernetes, pods: list[Pod]
) -> None:
    pod_spec = kubernetes.resources["StatefulSet/tidegate"]["spec"]["template"]["spec"]
    mounts = pod_spec["containers"][0]["volumeMounts"]
    mounts[:] = [mount for mount in mounts if mount["name"] != "flush-record"]
    pods[2].stop()
    pods[1].stop(signal.SIGTERM)
    [pods[1]] = start_replicas(kubernetes, [1])
    time.sleep(OUTAGE_SECONDS)
    wait_for_probe("livenessProbe", pods[:2])
    assert not pods[1].run_probe("readinessProbe")
    assert not get_status(kubernetes, pods[1])["is_voter"]

    pods[2] = kubernetes.start_replica(2)
    wait_for_probe("readinessProbe", pods)
    write_row(kubernetes, pods[1], "second")
    assert search_row_ids(kubernetes, pods[1]) == {"first", "second"}


def test_init_job_without_marker_keeps_cluster_when_founder_is_empty(
    kubernetes: LocalKubernetes, pods: list[Pod]
) -> None:
    cluster_id = get_status(kubernetes, pods[0])["cluster_id"]
    pods[0].stop()
    for claim_name in ["data-tidegate-0", "tidegate-init"]:
        shutil.rmtree(kubernetes.get_claim_directory(claim_name))
    pods[0] = kubernetes.start_replica(0)
    assert run_init_job(kubernetes) == 0
    wait_for_probe("readinessProbe", pods)
    assert get_status(kubernetes, pods[0])["cluster_id"] == cluster_id
    assert search_row_ids(kubernetes, pods[0]) == {"first"}


def test_init_job_founds_no_second_cluster_on_empty_volumes(
    kubernetes: LocalKubernetes, pods: list[Pod]
) -> None:
    kubernetes.stop_pods()
    for index in range(len(pods)):
        shutil.rmtree(kubernetes.get_claim_directory(f"data-tidegate-{index}"))
    pods = start_replicas(kubernetes, [0, 1, 2])
    marker_directory = kubernetes.get_claim_directory("tidegate-init")
    assert run_init_job(kubernetes) == 0
    # The state after a run that was killed directly after its founding request.
    (marker_directory / "founded").rmdir()
    assert run_init_job(kubernetes) == 1
    for pod in pods:
        assert not get_status(kubernetes, pod)["cluster_id"]
        assert not pod.run_probe("readinessProbe")

    # The manual's procedure for a new cluster, with the old flush records still on the machine.
    shutil.rmtree(marker_directory)
    assert run_init_job(kubernetes) == 0
    wait_for_probe("readinessProbe", pods)
