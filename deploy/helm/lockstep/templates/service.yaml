apiVersion: v1
kind: Service
metadata:
  name: {{ include "lockstep.name" . }}
  labels: {{- include "lockstep.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready by joining, for which the others must resolve its name.
  publishNotReadyAddresses: true
  selector: {{- include "lockstep.selectorLabels" . | nindent 4 }}
  ports:
    - {name: cluster, port: 7470}
    - {name: api, port: 7471}
