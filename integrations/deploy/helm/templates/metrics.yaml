apiVersion: v1
kind: Service
metadata:
  name: tessera-dashboard
  labels: { app: tessera-dashboard }
spec:
  # Without a leader none is ready, and the dashboard says why.
  publishNotReadyAddresses: true
  selector: { app: tessera-controller }
  ports:
    - { name: dashboard, port: 7480 }
{{- with .Values.metrics.tokenSecret }}
---
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: tessera
spec:
  selector:
    matchLabels: { app: tessera-dashboard }
  endpoints:
    - port: dashboard
      authorization:
        credentials: { name: {{ quote . }}, key: token }
{{- end }}
