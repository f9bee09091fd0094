# Nodes keep no data. The StatefulSet only gives them names that a certificate can cover.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "lockstep.name" . }}
  labels: {{- include "lockstep.labels" . | nindent 4 }}
spec:
  serviceName: {{ include "lockstep.name" . }}
  replicas: {{ .Values.nodeCount }}
  podManagementPolicy: Parallel
  # Every change of membership restarts the jobs, which should commit between two of them.
  minReadySeconds: 15
  selector:
    matchLabels: {{- include "lockstep.selectorLabels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "lockstep.labels" . | nindent 8 }}
      annotations: {{- toYaml .Values.podAnnotations | nindent 8 }}
    spec:
      # After SIGTERM a node waits for a checkpoint of every job.
      terminationGracePeriodSeconds: 90
      {{- with .Values.serviceAccountName }}
      serviceAccountName: {{ . | quote }}
      {{- end }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      imagePullSecrets: {{- toYaml .Values.imagePullSecrets | nindent 8 }}
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- include "lockstep.selectorLabels" . | nindent 14 }}
      containers:
        - name: lockstep
          image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
          imagePullPolicy: {{ .Values.image.pullPolicy }}
          args:
            - "node"
            - {{ print "--store=" (required "set store, such as s3://bucket/cluster" .Values.store) | quote }}
            - "--listen=0.0.0.0:7470"
            - "--api=0.0.0.0:7471"
            - "--advertise-host=$(POD_NAME).{{ include "lockstep.domain" . }}"
            - "--spill-directory=/var/cache/lockstep"
            - "--log-format={{ .Values.logFormat }}"
            {{- if .Values.tlsSecret }}
            - "--tls-certificate=/etc/lockstep/tls/tls.crt"
            - "--tls-key=/etc/lockstep/tls/tls.key"
            {{- end }}
            {{- range .Values.extraArguments }}
            - {{ . | quote }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: LOCKSTEP_URL
              value: "https://$(POD_NAME).{{ include "lockstep.domain" . }}:7471"
          envFrom:
            - secretRef:
                name: {{ required "set environmentSecret to a Secret with LOCKSTEP_TOKEN" .Values.environmentSecret | quote }}
          ports:
            - {name: cluster, containerPort: 7470}
            - {name: api, containerPort: 7471}
          # Liveness does not depend on the store or the leader, so that their outage restarts no node.
          livenessProbe:
            httpGet: {path: /livez, port: api, scheme: HTTPS}
            timeoutSeconds: 6
            failureThreshold: 9
          readinessProbe:
            httpGet: {path: /readyz, port: api, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          resources: {{- toYaml .Values.resources | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: spill, mountPath: /var/cache/lockstep}
            - {name: temporary, mountPath: /tmp}
            {{- if .Values.tlsSecret }}
            - {name: tls, mountPath: /etc/lockstep/tls, readOnly: true}
            {{- end }}
            {{- with .Values.extraVolumeMounts }}{{ toYaml . | nindent 12 }}{{ end }}
      volumes:
        - name: spill
          emptyDir: {sizeLimit: {{ .Values.spillSizeLimit }}}
        # The root file system is read-only, and commands such as verify write temporary files.
        - name: temporary
          emptyDir: {sizeLimit: {{ .Values.spillSizeLimit }}}
        {{- if .Values.tlsSecret }}
        - name: tls
          secret: {secretName: {{ .Values.tlsSecret | quote }}}
        {{- end }}
        {{- with .Values.extraVolumes }}{{ toYaml . | nindent 8 }}{{ end }}
