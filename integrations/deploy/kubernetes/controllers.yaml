# Checked against the Kubernetes schemas, but never run by us. See docs/deployment.md.
apiVersion: v1
kind: Service
metadata:
  name: tessera
spec:
  clusterIP: None
  # The controllers must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: { app: tessera-controller }
  ports:
    - { name: engine, port: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tessera-controller
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: tessera-controller }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tessera-controller
spec:
  serviceName: tessera
  replicas: 5
  # At first boot, and after all were down, each waits until it has heard from all the others.
  podManagementPolicy: Parallel
  # Time for a restarted one to catch up before the next is taken down.
  minReadySeconds: 30
  selector:
    matchLabels: { app: tessera-controller }
  template:
    metadata:
      labels: { app: tessera-controller }
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: tessera-controller }
      containers:
        - name: controller
          image: tessera:0.2.0
          args: [controller, --cluster=/etc/tessera, --state=/var/lib/tessera/controller, --id=$(ID)]
          env:
            - name: ID
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
          # No liveness probe: killing one that waits for the others would only prolong the wait.
          readinessProbe:
            tcpSocket: { port: 7400 }
            # The disruption budget counts a ready pod at once, but one at a new address
            # cannot vote until the others have looked its name up again.
            initialDelaySeconds: 90
          resources:
            requests: { cpu: "1", memory: 4Gi }
            limits: { memory: 4Gi }
          volumeMounts:
            - { name: cluster, mountPath: /etc/tessera, readOnly: true }
            - { name: state, mountPath: /var/lib/tessera }
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        # Otherwise each start changes every file.
        fsGroupChangePolicy: OnRootMismatch
        # So would SELinux, which otherwise gives each new pod another level, and relabels its files.
        seLinuxOptions: { level: "s0:c740,c741" }
      # A node is safe to kill at any moment.
      terminationGracePeriodSeconds: 5
      volumes:
        - name: cluster
          secret:
            secretName: tessera
            defaultMode: 288 # 0440
            items:
              - { key: cluster.properties, path: cluster.properties }
              - { key: key.pem, path: credentials/key.pem }
              - { key: certificate.pem, path: credentials/certificate.pem }
              - { key: authority.pem, path: credentials/authority.pem }
              - { key: secret.pem, path: credentials/secret.pem }
  volumeClaimTemplates:
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 5Gi }
