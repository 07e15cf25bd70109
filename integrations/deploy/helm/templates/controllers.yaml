{{- $own := .Values.controllers -}}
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
  replicas: {{ $own.replicas }}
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
          image: {{ quote .Values.image }}
          args:
            - controller
            - --cluster=/etc/tessera
            - --state=/var/lib/tessera/controller
            - --id=$(ID)
            - --dashboard=0.0.0.0:7480
          ports:
            - { name: dashboard, containerPort: 7480 }
          env:
            - name: ID
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
            - { name: TESSERA_JAVA_OPTS, value: "-Xmx{{ div $own.memoryMi 4 }}m" }
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          # Not /health: killing one that waits for the others would only prolong the wait.
          livenessProbe:
            httpGet: { path: /health/live, port: dashboard }
            timeoutSeconds: 10
            failureThreshold: 18
          # The disruption budget must count only those that vote.
          readinessProbe:
            httpGet: { path: /health/ready, port: dashboard }
            timeoutSeconds: 10
            periodSeconds: 2
            # One with an empty disk votes before it has fetched the jobs' jars.
            initialDelaySeconds: 90
          resources:
            requests: { cpu: {{ quote $own.cpu }}, memory: "{{ int $own.memoryMi }}Mi" }
            limits: { memory: "{{ int $own.memoryMi }}Mi" }
          volumeMounts:
            - { name: cluster, mountPath: /etc/tessera, readOnly: true }
            - { name: state, mountPath: /var/lib/tessera }
      # A controller is safe to kill at any moment.
      terminationGracePeriodSeconds: 5
      {{- include "tessera.pod" (list . $own) | nindent 6 }}
  volumeClaimTemplates:
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: {{ quote $own.storage }} }
