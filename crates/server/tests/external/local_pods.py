"""Runs the pod templates of deploy/kubernetes as local processes. It needs root.

Each pod has its own network namespace and IP address, and a read-only root with the template's
mounts. The pods share a bridge in a private network namespace, and a hosts file replaces DNS.
"""

import ctypes
import http.client
import json
import os
import re
import shlex
import shutil
import signal
import ssl
import subprocess
import threading
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import yaml

Resource = dict[str, Any]

REPOSITORY_ROOT = Path(__file__).parents[4]
DOCKERFILE = (REPOSITORY_ROOT / "deploy" / "Dockerfile").read_text()
NAMESPACE = "tidegate"
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000


def load_resources() -> dict[str, Resource]:
    """Returns the resources of all manifests by `kind/name`."""
    return {
        f"{resource['kind']}/{resource['metadata']['name']}": resource
        for path in sorted((REPOSITORY_ROOT / "deploy" / "kubernetes").glob("*.yaml"))
        for resource in yaml.safe_load_all(path.read_text())
    }


def list_image_instructions(keyword: str) -> list[str]:
    """Returns the argument of each `keyword` instruction in the Dockerfile's last stage."""
    return re.findall(rf"(?m)^{keyword} (.*)$", DOCKERFILE.rpartition("\nFROM ")[2])


def expand_variables(text: str, environment: dict[str, str]) -> str:
    """Replaces each `$(NAME)` in `text`. Unlike the kubelet, it refuses an undefined name."""
    return re.sub(r"\$\((\w+)\)", lambda match: environment[match[1]], text)


def run_script(script: str, directory: Path) -> None:
    subprocess.run(["sh", "-ec", script], cwd=directory, check=True)


@contextmanager
def enter_private_namespaces() -> Iterator[None]:
    """Moves the calling thread into new network and mount namespaces, and back afterwards."""
    libc = ctypes.CDLL(None, use_errno=True)

    def call_libc(name: str, *arguments: int) -> None:
        if libc[name](*arguments) != 0:
            raise OSError(ctypes.get_errno(), f"{name}{arguments} failed; the test needs root")

    with ExitStack() as stack:
        # setns resets the working directory.
        stack.callback(os.chdir, Path.cwd())
        for name in ["net", "mnt"]:
            namespace_file = stack.enter_context(open(f"/proc/thread-self/ns/{name}"))
            stack.callback(call_libc, "setns", namespace_file.fileno(), 0)
        call_libc("unshare", CLONE_NEWNS | CLONE_NEWNET)
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        yield


@dataclass
class Pod:
    container: Resource
    address: str
    process: subprocess.Popen[bytes]

    def send_request(
        self, method: str, path: str, body: object = None, api_key: str | None = None
    ) -> tuple[int, Any]:
        """Returns the status code and the JSON body of the response."""
        headers = {"Authorization": f"Bearer {api_key}"} if api_key else {}
        with closing(self.create_connection("https", timeout_seconds=60)) as connection:
            connection.request(method, path, None if body is None else json.dumps(body), headers)
            response = connection.getresponse()
            return response.status, json.load(response)

    def run_probe(self, probe_name: str) -> bool:
        probe = self.container[probe_name]
        action = probe["httpGet"]
        assert action["scheme"] == "HTTPS"
        assert self.process.poll() is None, f"the pod exited with {self.process.returncode}"
        with closing(self.create_connection(action["port"], probe["timeoutSeconds"])) as connection:
            try:
                connection.request("GET", action["path"])
                return 200 <= connection.getresponse().status < 400
            except OSError:
                return False

    def create_connection(self, port_name: str, timeout_seconds: int) -> http.client.HTTPConnection:
        """Like the kubelet, uses the pod's IP address and does not verify its certificate."""
        ports = {port["name"]: port["containerPort"] for port in self.container["ports"]}
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        return http.client.HTTPSConnection(
            self.address, ports[port_name], timeout=timeout_seconds, context=context
        )

    def stop(self, signal_number: signal.Signals = signal.SIGKILL) -> None:
        if self.process.poll() is None:
            os.killpg(self.process.pid, signal_number)
        self.process.wait(timeout=120)


class LocalKubernetes:
    """Starts pods on one simulated machine. Create it inside `enter_private_namespaces`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.resources = load_resources()
        self.started_pods: list[Pod] = []
        self.addresses_by_hostname: dict[str, str] = {}
        manual = (REPOSITORY_ROOT / "docs/guides/kubernetes.md").read_text()
        scripts = re.findall(r"(?s)```sh\n(.*?)```", manual)
        [secrets_script] = [script for script in scripts if "openssl" in script]
        run_script(secrets_script, directory)
        run_script(
            """
            ip link add bridge0 address 02:00:00:00:00:01 up type bridge
            ip address add 192.0.2.1/24 dev bridge0
            ip link set lo up
            mkdir -p host/dev/shm
            mount -t tmpfs tmpfs host/dev/shm
            touch hosts
            """,
            directory,
        )

    def stop_pods(self) -> None:
        for pod in self.started_pods:
            pod.stop()
        # A panic aborts the node. A shell reports that as 128 plus the signal's number.
        for pod in self.started_pods:
            is_aborted = pod.process.returncode in (-signal.SIGABRT, 128 + signal.SIGABRT)
            assert not is_aborted, f"the pod at {pod.address} aborted"

    def read_secret(self, name: str, key: str) -> str:
        return (self.directory / "secrets" / name / key).read_text()

    def project_config_map(self, name: str) -> Path:
        """Like the kubelet, replaces the files of a ConfigMap atomically, in running pods too."""
        directory = self.directory / "config-maps" / name
        directory.mkdir(parents=True, exist_ok=True)
        for key, text in self.resources[f"ConfigMap/{name}"]["data"].items():
            (directory / ".new").write_text(text)
            (directory / ".new").rename(directory / key)
        return directory

    def get_claim_directory(self, claim_name: str) -> Path:
        return self.directory / "claims" / claim_name

    def start_replica(self, index: int, command: list[str] | None = None) -> Pod:
        """Starts pod `index` of the StatefulSet, or, like `kubectl exec`, only `command`."""
        spec = self.resources["StatefulSet/tidegate"]["spec"]
        name = f"tidegate-{index}"
        fields = {
            "metadata.name": name,
            "metadata.labels['apps.kubernetes.io/pod-index']": str(index),
            "metadata.labels['topology.kubernetes.io/zone']": f"zone-{index % 3}",
        }
        claim_names = [claim["metadata"]["name"] for claim in spec["volumeClaimTemplates"]]
        pod_spec = spec["template"]["spec"]
        volumes = pod_spec["volumes"] + [
            {"name": claim_name, "persistentVolumeClaim": {"claimName": f"{claim_name}-{name}"}}
            for claim_name in claim_names
        ]
        pod = self.start_pod(pod_spec | {"volumes": volumes}, fields, command)
        if command is None:
            hostname = f"{name}.{spec['serviceName']}.{NAMESPACE}.svc"
            self.addresses_by_hostname[hostname] = pod.address
            lines = [f"{address} {host}\n" for host, address in self.addresses_by_hostname.items()]
            (self.directory / "hosts").write_text("".join(lines))
        return pod

    def start_init_job(self) -> Pod:
        return self.start_pod(self.resources["Job/tidegate-init"]["spec"]["template"]["spec"], {})

    def start_pod(
        self, spec: Resource, fields: dict[str, str], command: list[str] | None = None
    ) -> Pod:
        """Starts the container of `spec` at a new address. `fields` serves the downward API."""
        [container] = spec["containers"]
        environment = self.create_environment(container, fields | {"metadata.namespace": NAMESPACE})
        if command is None:
            [entrypoint] = list_image_instructions("ENTRYPOINT")
            arguments = container.get("command", json.loads(entrypoint)) + container.get("args", [])
            command = [expand_variables(argument, environment) for argument in arguments]
        host_number = len(self.started_pods) + 2
        address, interface = f"192.0.2.{host_number}", f"pod{host_number}"
        pod_directory = self.directory / interface
        (pod_directory / "root").mkdir(parents=True)
        thread_id = threading.get_native_id()
        user = "{runAsUser}:{runAsGroup}".format_map(spec["securityContext"])
        assignments = [f"{name}={value}" for name, value in environment.items()]
        script = f"""
            ip link add eth0 type veth peer name {interface} netns {thread_id}
            nsenter --net --target {thread_id} ip link set {interface} master bridge0 up
            ip address add {address}/24 dev eth0
            ip link set eth0 up
            ip link set lo up
            mount -t tmpfs -o mode=0755 tmpfs root
            mkdir -p root/usr root/proc root/etc root/dev/shm
            touch root/etc/hosts root/dev/null
            ln -s usr/bin usr/lib usr/lib64 root
            for path in /usr /proc /dev/null; do mount --rbind $path root$path; done
            mount --bind ../hosts root/etc/hosts
            mount -t tmpfs tmpfs root/dev/shm
            mount -t tmpfs -o mode=0755 tmpfs root/usr/local/bin
            touch root/usr/local/bin/tidegate
            mount --bind "$TIDEGATE_BINARY" root/usr/local/bin/tidegate
            {"; ".join(self.create_mount_commands(spec, environment, pod_directory))}
            mount -o remount,bind,ro root
            exec chroot --userspec {user} root env -i {shlex.join(assignments + command)}
        """
        process = subprocess.Popen(
            ["unshare", "--net", "--mount", "sh", "-ec", script],
            cwd=pod_directory,
            start_new_session=True,
        )
        self.started_pods.append(Pod(container, address, process))
        return self.started_pods[-1]

    def create_environment(self, container: Resource, fields: dict[str, str]) -> dict[str, str]:
        environment = {"PATH": "/usr/local/bin:/usr/bin"}
        environment |= dict(line.split("=", 1) for line in list_image_instructions("ENV"))
        for variable in container["env"]:
            match variable:
                case {"value": text}:
                    value = expand_variables(text, environment)
                case {"valueFrom": {"fieldRef": {"fieldPath": field_path}}}:
                    value = fields[field_path]
                case _:
                    value = self.read_secret(**variable["valueFrom"]["secretKeyRef"])
            environment[variable["name"]] = value
        return environment

    def create_mount_commands(
        self, spec: Resource, environment: dict[str, str], pod_directory: Path
    ) -> Iterator[str]:
        volumes = {volume["name"]: volume for volume in spec["volumes"]}
        group_id = spec["securityContext"]["fsGroup"]
        for mount in spec["containers"][0]["volumeMounts"]:
            source = self.prepare_volume(volumes[mount["name"]], group_id, pod_directory)
            if "subPathExpr" in mount:
                # The kubelet gives a missing subdirectory the mode of the volume's root.
                mode = source.stat().st_mode
                source /= expand_variables(mount["subPathExpr"], environment)
                source.mkdir(exist_ok=True)
                source.chmod(mode)
            options = "bind,X-mount.mkdir," + ("ro" if mount.get("readOnly") else "rw")
            yield shlex.join(["mount", "-o", options, str(source), f"root{mount['mountPath']}"])

    def prepare_volume(self, volume: Resource, group_id: int, pod_directory: Path) -> Path:
        """Returns the directory of `volume`, with the ownership that `fsGroup` gives it."""
        if "hostPath" in volume:
            return self.directory / "host" / Path(volume["hostPath"]["path"]).relative_to("/")
        if "persistentVolumeClaim" in volume:
            directory = self.get_claim_directory(volume["persistentVolumeClaim"]["claimName"])
            (directory / "lost+found").mkdir(mode=0o700, parents=True, exist_ok=True)
            os.chown(directory, 0, group_id)
            directory.chmod(0o2775)
            return directory
        if "configMap" in volume:
            return self.project_config_map(volume["configMap"]["name"])
        secret = volume["secret"]
        source = self.directory / "secrets" / secret["secretName"]
        all_items = [{"key": path.name, "path": path.name} for path in source.iterdir()]
        directory = pod_directory / str(volume["name"])
        directory.mkdir()
        for item in secret.get("items", all_items):
            path = shutil.copy(source / item["key"], directory / item["path"])
            os.chown(path, 0, group_id)
            os.chmod(path, secret.get("defaultMode", 0o644))
        return directory
