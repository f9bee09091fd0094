# Required. The store identifies the cluster, such as s3://bucket/cluster. A directory must be a volume of every node.
store: ""
# Required. A Secret whose keys become environment variables: LOCKSTEP_TOKEN, the AWS_* credentials of the store, and
# any variable that a job names with ${env:NAME}.
environmentSecret: ""
# A service account with an IAM role, instead of AWS_* credentials in the Secret.
serviceAccountName: ""

# No image is published. Build deploy/Dockerfile and push it to your registry.
image:
  repository: lockstep
  tag: ""  # The chart's appVersion by default.
  pullPolicy: IfNotPresent
imagePullSecrets: []

nodeCount: 3
# A node derives its thread count from the CPU limit, and its --memory-limit is half of the memory limit.
resources:
  limits:
    cpu: 2
    memory: 8Gi
spillSizeLimit: 50Gi
logFormat: json
extraArguments: []

# A Secret with tls.crt, tls.key and ca.crt for the HTTP API, valid for *.NAME.NAMESPACE.svc, where NAME is that of the
# StatefulSet. Without it, browsers show a warning and Prometheus cannot verify the nodes.
tlsSecret: ""
# For the Prometheus Operator. It needs tlsSecret.
podMonitor:
  enabled: false
  labels: {}

extraVolumes: []
extraVolumeMounts: []
podAnnotations: {}
nodeSelector: {}
tolerations: []
