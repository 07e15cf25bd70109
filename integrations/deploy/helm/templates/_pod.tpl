{{/* What the two kinds of pod have in common. Takes the root, and one kind's values. */}}
{{- define "tessera.pod" -}}
{{- $values := (index . 0).Values -}}
{{- $own := index . 1 -}}
serviceAccountName: {{ $values.serviceAccountName | quote }}
nodeSelector: {{ toJson $own.nodeSelector }}
tolerations: {{ toJson $own.tolerations }}
# Those variables would begin with TESSERA_, as settings do.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  fsGroup: 7400
  # Otherwise each start changes every file.
  fsGroupChangePolicy: OnRootMismatch
  # So would SELinux, which otherwise gives each new pod another level, and relabels its files.
  seLinuxOptions: { level: "s0:c740,c741" }
volumes:
  - name: cluster
    secret:
      secretName: {{ $values.secret | quote }}
      defaultMode: 288 # 0440
      items:
        - { key: cluster.properties, path: cluster.properties }
        - { key: key.pem, path: credentials/key.pem }
        - { key: certificate.pem, path: credentials/certificate.pem }
        - { key: authority.pem, path: credentials/authority.pem }
        - { key: secret.pem, path: credentials/secret.pem }
{{- end -}}
