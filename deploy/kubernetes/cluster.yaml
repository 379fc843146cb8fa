# Three replicas in three zones. docs/guides/kubernetes.md creates the Secrets tidegate-keys and
# tidegate-tls, and init.yaml founds the cluster.
apiVersion: v1
kind: ConfigMap
metadata:
  name: tidegate
  namespace: tidegate # The seeds name it, so another namespace must change both.
  labels: { app.kubernetes.io/name: tidegate }
data:
  # Running nodes reread the seeds.
  tidegate.toml: |
    seeds = [
      "https://tidegate-0.tidegate-nodes.tidegate.svc:7420",
      "https://tidegate-1.tidegate-nodes.tidegate.svc:7420",
      "https://tidegate-2.tidegate-nodes.tidegate.svc:7420",
    ]
---
apiVersion: v1
kind: Service
metadata:
  name: tidegate-nodes
  labels: { app.kubernetes.io/name: tidegate }
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers by these DNS names.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: tidegate }
  ports:
    - { name: https, port: 7420, targetPort: https }
---
# Balances HTTP clients over the ready nodes.
apiVersion: v1
kind: Service
metadata:
  name: tidegate
  labels: { app.kubernetes.io/name: tidegate }
spec:
  selector: { app.kubernetes.io/name: tidegate }
  ports:
    - { name: https, port: 7420, targetPort: https }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidegate
  labels: { app.kubernetes.io/name: tidegate }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: tidegate }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tidegate
  labels: { app.kubernetes.io/name: tidegate }
spec:
  # Further pods are standbys. See "Change the replica count" in docs/guides/kubernetes.md.
  replicas: 3
  serviceName: tidegate-nodes
  # No pod is ready without a quorum, so OrderedReady would never start the second pod.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: { app.kubernetes.io/name: tidegate }
  template:
    metadata:
      labels: { app.kubernetes.io/name: tidegate }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # On SIGTERM a node saves its indexes. An earlier SIGKILL only lengthens the next start.
      terminationGracePeriodSeconds: 120
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app.kubernetes.io/name: tidegate }
      containers:
        - name: tidegate
          image: registry.example/tidegate
          args: [serve]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef: { fieldPath: metadata.namespace }
            - name: DOMAIN
              value: tidegate-nodes.$(POD_NAMESPACE).svc
            - name: TIDEGATE_REPLICA
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
            - name: TIDEGATE_ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
            - name: TIDEGATE_ADVERTISE_URL
              value: https://$(POD_NAME).$(DOMAIN):7420
            # Without seeds, tidegate-0 would found a new database on an empty volume.
            - { name: TIDEGATE_CONFIG, value: /etc/tidegate/config/tidegate.toml }
            # A pod that init.yaml does not name joins as a standby.
            - { name: TIDEGATE_STANDBY, value: "true" }
            - { name: TIDEGATE_LOG_FORMAT, value: json }
            - { name: TIDEGATE_TLS_CERT, value: /etc/tidegate/tls/tls.crt }
            - { name: TIDEGATE_TLS_KEY, value: /etc/tidegate/tls/tls.key }
            - { name: TIDEGATE_TLS_CA, value: /etc/tidegate/tls/ca.crt }
            - name: TIDEGATE_READ_KEY
              valueFrom:
                secretKeyRef: { name: tidegate-keys, key: read-key }
            - name: TIDEGATE_WRITE_KEY
              valueFrom:
                secretKeyRef: { name: tidegate-keys, key: write-key }
            - name: TIDEGATE_ADMIN_KEY
              valueFrom:
                secretKeyRef: { name: tidegate-keys, key: admin-key }
            - name: TIDEGATE_CLUSTER_SECRET
              valueFrom:
                secretKeyRef: { name: tidegate-keys, key: cluster-secret }
            # For the commands that `kubectl exec` runs.
            - { name: TIDEGATE_URL, value: $(TIDEGATE_ADVERTISE_URL) }
            - { name: TIDEGATE_API_KEY, value: $(TIDEGATE_ADMIN_KEY) }
            # `backup` keeps up to 10 bytes a row in unnamed files. The data volume is sized for the
            # rows, whereas a full emptyDir would evict the pod.
            - { name: TMPDIR, value: /var/lib/tidegate }
          ports:
            - { name: https, containerPort: 7420 }
          livenessProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          # The disruption budget counts ready pods, so one with a space alarm must not be ready.
          readinessProbe:
            httpGet: { path: /readyz/quorum, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 3
          resources:
            requests: { cpu: "2", memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/tidegate }
            - { name: config, mountPath: /etc/tidegate/config, readOnly: true }
            - { name: tls, mountPath: /etc/tidegate/tls, readOnly: true }
            # Keeps the flush record when the pod is replaced. Without it, a replacement while
            # another member is down stops the cluster. The kubelet creates the subdirectory with
            # the mode of the host's /dev/shm, 1777, so no container needs root.
            - name: flush-record
              mountPath: /dev/shm
              subPathExpr: $(POD_NAME).$(POD_NAMESPACE)
      volumes:
        - name: config
          configMap: { name: tidegate }
        - name: tls
          secret: { secretName: tidegate-tls, defaultMode: 288 } # 0440
        - name: flush-record
          hostPath: { path: /dev/shm, type: Directory }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        # Set storageClassName to a class of local SSDs. A local volume also keeps the pod on the
        # machine that has its flush record.
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
