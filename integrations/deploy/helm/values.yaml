image: tessera:0.5.0
# Holds cluster.properties and the nodes' credentials.
secret: tessera
# For both kinds of pod, as for access to S3.
serviceAccountName: default
env: []

controllers:
  # As many as "cluster init" was given.
  replicas: 5
  cpu: 1
  # The controller, and each job's driver, may take a quarter of this as heap.
  memoryMi: 4096
  storage: 5Gi
  # Choose machines that are not taken away.
  nodeSelector: {}
  tolerations: []

workers:
  replicas: 8
  # Also the cores that each asks for.
  threads: 2
  memoryMi: 8192
  storage: 20Gi
  # If false, a worker's disk is its machine's, and goes with the pod. Give jobs a --store then.
  persistent: true
  # How long a worker may take to hand over its work. Keep it under the notice that machines get.
  graceSeconds: 25
  # How many may be evicted together.
  maxUnavailable: 1
  nodeSelector: {}
  tolerations: []

metrics:
  # If set, a ServiceMonitor scrapes the controllers with the key "token" of this secret.
  tokenSecret: ""
