{{- if .Values.podMonitor.enabled }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ include "lockstep.name" . }}
  labels: {{- include "lockstep.labels" . | nindent 4 }}
    {{- with .Values.podMonitor.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  selector:
    matchLabels: {{- include "lockstep.selectorLabels" . | nindent 6 }}
  podMetricsEndpoints:
    - port: api
      scheme: https
      authorization:
        credentials: {name: {{ .Values.environmentSecret | quote }}, key: LOCKSTEP_TOKEN}
      tlsConfig:
        serverName: {{ include "lockstep.name" . }}-0.{{ include "lockstep.domain" . }}
        ca:
          secret: {name: {{ required "podMonitor needs tlsSecret" .Values.tlsSecret | quote }}, key: ca.crt}
{{- end }}
