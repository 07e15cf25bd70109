apiVersion: v2
name: tessera
description: Controllers and workers of one Tessera cluster. See docs/deployment.md.
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.28.0-0"
