{{- $own := .Values.workers -}}
{{- if lt (int $own.memoryMi) 1536 }}{{ fail "workers.memoryMi must be at least 1536" }}{{ end -}}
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
  maxUnavailable: {{ toJson $own.maxUnavailable }}
  selector:
    matchLabels: { app: tessera-worker }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: tessera-worker
spec:
  serviceName: tessera-worker
  replicas: {{ $own.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: tessera-worker }
  template:
    metadata:
      labels: { app: tessera-worker }
    spec:
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app: tessera-worker }
      containers:
        - name: worker
          image: {{ quote .Values.image }}
          args:
            - worker
            - --cluster=/etc/tessera
            - --state=/var/lib/tessera/worker
            - --name=$(NAME)
            - --advertise=$(ADDRESS)
            - --threads={{ $own.threads }}
            - --grace={{ $own.graceSeconds }}
            - --listen=0.0.0.0:7400
            # Keeps the copies of a checkpoint on different machines.
            - --rack=$(MACHINE)
          env:
            - name: NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: ADDRESS
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            - name: MACHINE
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            # The worker's own process takes up to 640 MiB. An executor may exceed its share by a
            # tenth and by 256 MiB.
            - { name: TESSERA_MEMORY, value: "{{ div (mul (sub $own.memoryMi 896) 10) 11 }}m" }
            {{- range .Values.env }}
            - {{ toJson . }}
            {{- end }}
          readinessProbe:
            tcpSocket: { port: 7400 }
          livenessProbe:
            tcpSocket: { port: 7400 }
            failureThreshold: 18
          resources:
            requests:
              cpu: {{ quote $own.threads }}
              memory: "{{ int $own.memoryMi }}Mi"
              {{- if not $own.persistent }}
              ephemeral-storage: {{ quote $own.storage }}
              {{- end }}
            limits: { memory: "{{ int $own.memoryMi }}Mi" }
          volumeMounts:
            - { name: cluster, mountPath: /etc/tessera, readOnly: true }
            - { name: state, mountPath: /var/lib/tessera }
      terminationGracePeriodSeconds: {{ add $own.graceSeconds 5 }}
      {{- include "tessera.pod" (list . $own) | nindent 6 }}
  {{- if not $own.persistent }}
        - { name: state, emptyDir: {} }
  {{- else }}
  volumeClaimTemplates:
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: {{ quote $own.storage }} }
  {{- end }}
