# Kubernetes manifests: a marker for the init Job, and the host's shared memory

## Problem

A trial with processes in place of pods showed two faults of a default StatefulSet. No pod is ready before `cluster init`, which needs all of
them. And a new pod has an empty `/dev/shm`, so replacing one while another member is down stops the cluster.

## Founding once

`cluster init` is idempotent while any node has its data. With three empty volumes it founds a new cluster, so a tool that
recreates the Job would turn a storage outage into an empty database that answers.

| Option | Result |
|---|---|
| Run `cluster init` in each pod's init container, or in a plain Job | Not built: has that fault |
| Write a marker after `cluster init` | Not built: a Job that is killed between the two can found again later |
| Keep the marker in a ConfigMap | Not built: needs a role, and an API client in the image |
| Write a marker to the Job's own volume before `cluster init` | Chosen. At most one run sends the request; an interrupted run needs an operator. |

The Job first waits until every node answers with the admin key, so that the usual installation errors do not consume the attempt.

## Keeping the flush record

| Option | Result |
|---|---|
| The pod's own `/dev/shm`, or a memory `emptyDir` | Ends with the pod. In the test, the new pod is no voter after 6 s, and recovers only once the third member starts. |
| `hostPath` with `DirectoryOrCreate` | Not built: the directory is root's with mode 0755, so it needs an init container that runs as root |
| All of the host's `/dev/shm` | Not built: exposes other programs' files, and nodes with different data paths would remove each other's records |
| The host's `/dev/shm` with `subPathExpr` | Chosen. The kubelet's source creates a missing subpath with the mode of the volume's root, here 1777. |

One StatefulSet for each zone would name the zone on any Kubernetes version, but their rolling updates would restart all replicas at once.

## Verification

No container engine was available. The tests interpret the pod templates with network and mount namespaces, so commands, paths, ports and the user
are those of the manifest, and each new pod has a new address. The behavior of the kubelet in that harness is an assumption.

The dashboard's test first used 2-dimensional vectors and never saw `index_sampled_recall`. With 16 dimensions it appears after about 400 searches.
