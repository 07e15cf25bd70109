# Checked against the Kubernetes schemas, but never run by us. See docs/deployment.md.
# Checkpoints are on the workers' disks, so workers keep their names and volumes.
apiVersion: v1
kind: Service
metadata:
  name: tessera-worker
spec:
  clusterIP: None
  selector: { app: tessera-worker }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tessera-worker
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: tessera-worker }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tessera-worker
spec:
  serviceName: tessera-worker
  replicas: 8
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: tessera-worker }
  template:
    metadata:
      labels: { app: tessera-worker }
    spec:
      containers:
        - name: worker
          image: tessera:0.2.0
          args:
            - worker
            - --cluster=/etc/tessera
            - --state=/var/lib/tessera/worker
            - --name=$(NAME)
            - --advertise=$(ADDRESS)
            - --threads=2
            # Keeps the copies of a checkpoint on different machines.
            - --rack=$(MACHINE)
          env:
            - name: NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: ADDRESS
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            - name: MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
          resources:
            requests: { cpu: "2", memory: 8Gi }
            limits: { memory: 8Gi }
          volumeMounts:
            - { name: cluster, mountPath: /etc/tessera, readOnly: true }
            - { name: state, mountPath: /var/lib/tessera }
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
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
          requests: { storage: 20Gi }
