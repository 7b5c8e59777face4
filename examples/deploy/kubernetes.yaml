# A StatefulSet gives each agent a lasting name. Build an image that has Oarlock and your libraries, and run:
#   kubectl create secret generic oarlock --from-file=token=$HOME/.config/oarlock/token
#   kubectl create secret generic oarlock-tls --from-file=tls   # The folder that docs/security.md makes.
# Run the controller in the same namespace, with the same secrets and
#   OARLOCK_HOSTS=oarlock-0.oarlock,oarlock-1.oarlock,oarlock-2.oarlock,oarlock-3.oarlock
# Port 9420 has no secret: let only the kubelet and your monitoring reach it, as with a NetworkPolicy.
# Kept shards and templates count towards the container's memory limit.
apiVersion: v1
kind: Service
metadata: {name: oarlock}
spec:
  clusterIP: None
  # A drained agent is not ready, but its sessions must still find it.
  publishNotReadyAddresses: true
  selector: {app: oarlock}
  ports: [{name: agent, port: 7420}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: oarlock}
spec:
  serviceName: oarlock
  replicas: 4
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: oarlock}}
  template:
    metadata: {labels: {app: oarlock}}
    spec:
      enableServiceLinks: false
      volumes: [{name: tls, secret: {secretName: oarlock-tls, defaultMode: 0400}}]
      containers:
        - name: agent
          image: your-image
          command: [oarlock, agent, --slots, "8", --keep-mib, "8192", --http, "0.0.0.0:9420"]
          env:
            - name: OARLOCK_TOKEN
              valueFrom: {secretKeyRef: {name: oarlock, key: token}}
            - {name: OARLOCK_TLS, value: /etc/oarlock/tls}
          volumeMounts: [{name: tls, mountPath: /etc/oarlock/tls, readOnly: true}]
          ports: [{name: agent, containerPort: 7420}, {name: metrics, containerPort: 9420}]
          resources:
            requests: {cpu: "8", memory: 32Gi}
            limits: {memory: 32Gi}
          startupProbe: {httpGet: {path: /healthz, port: metrics}, periodSeconds: 2, failureThreshold: 30}
          # Not /healthz, which fails at a limit that running sessions survive.
          livenessProbe: {httpGet: {path: /metrics, port: metrics}, timeoutSeconds: 5}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, timeoutSeconds: 5}
