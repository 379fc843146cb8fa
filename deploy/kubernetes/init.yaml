# Founds the cluster of cluster.yaml. Keep this claim: its marker prevents a later run of the Job
# from founding a second cluster on nodes that have lost their volumes.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: tidegate-init
  labels: { app.kubernetes.io/name: tidegate-init }
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: { storage: 1Gi }
---
apiVersion: batch/v1
kind: Job
metadata:
  name: tidegate-init
  labels: { app.kubernetes.io/name: tidegate-init }
spec:
  backoffLimit: 2
  template:
    metadata:
      labels: { app.kubernetes.io/name: tidegate-init }
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: init
          image: registry.example/tidegate
          command:
            - sh
            - -euc
            - |
              if [ -e /marker/founded ]; then
                echo "an earlier run has founded the cluster"
                exit 0
              fi
              # A wrong key or certificate, or a pending pod, must not consume the only attempt.
              IFS=,
              for url in $MEMBER_URLS; do
                until tidegate status --json --url "$url" >/dev/null; do sleep 1; done
              done
              if ! mkdir /marker/attempted; then
                echo "cannot create /marker/attempted; see 'The init Job' in docs/guides/kubernetes.md" >&2
                exit 1
              fi
              sync /marker
              # The nodes may not resolve each other's names yet. A repeated request is idempotent.
              # Without the timeout, a refused request could succeed after a later loss of volumes.
              timeout 300 sh -c 'until tidegate cluster init --url "$MEMBER_URLS"; do sleep 1; done'
              mkdir /marker/founded
              sync /marker
          env:
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef: { fieldPath: metadata.namespace }
            - name: DOMAIN
              value: tidegate-nodes.$(POD_NAMESPACE).svc
            - name: MEMBER_URLS
              value: https://tidegate-0.$(DOMAIN):7420,https://tidegate-1.$(DOMAIN):7420,https://tidegate-2.$(DOMAIN):7420
            - { name: TIDEGATE_TLS_CA, value: /etc/tidegate/tls/ca.crt }
            - name: TIDEGATE_API_KEY
              valueFrom:
                secretKeyRef: { name: tidegate-keys, key: admin-key }
          resources:
            requests: { cpu: 100m, memory: 256Mi }
            limits: { memory: 256Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: marker, mountPath: /marker }
            - { name: tls, mountPath: /etc/tidegate/tls, readOnly: true }
      volumes:
        - name: marker
          persistentVolumeClaim: { claimName: tidegate-init }
        - name: tls
          secret:
            secretName: tidegate-tls
            items:
              - { key: ca.crt, path: ca.crt }
