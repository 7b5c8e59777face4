# A StatefulSet gives each agent a lasting name. Build an image that has Oarlock and your libraries, and run:
#   kubectl create secret generic oarlock --from-file=token=$HOME/.config/oarlock/token
#   kubectl create secret generic oarlock-tls --from-file=tls   # The folder that docs/security.md makes.
# Run the controller in the same namespace, with the same secrets and
#   OARLOCK_HOSTS=oarlock-0.oarlock,oarlock-1.oarlock,oarlock-2.oarlock,oarlock-3.oarlock
# Port 9420 has no secret: let only the kubelet and your monitoring reach it, as with a NetworkPolicy.
# Kept shards, saved values and templates count towards the container's memory limit.
# A pod drains before it stops, so leave a pod's worth of slots free. If its sessions cannot move, it waits for
# 570 s. To remove the whole fleet, close the controllers and release their saved values and records first.
# A controller keeps its version through a restart with record=, on a volume of its own or in etcd.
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
# Evictions go one pod at a time, so that its sessions have somewhere to go.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: oarlock}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: oarlock}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: oarlock}
spec:
  serviceName: oarlock
  replicas: 4
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: oarlock}}
  # The home has the state folder, with up to --save-mib of saved values.
  volumeClaimTemplates:
    - metadata: {name: home}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 16Gi}}}
  template:
    metadata: {labels: {app: oarlock}}
    spec:
      enableServiceLinks: false
      # The agent keeps the last copy of a saved value until that has moved, been released or expired. This is a
      # year. To stop at once, and leave it on the pod's volume, use: kubectl delete pod NAME --grace-period=1
      terminationGracePeriodSeconds: 31536000
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        # A secret's files belong to root, so the agent reads them through this group.
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      volumes:
        - {name: tls, secret: {secretName: oarlock-tls, defaultMode: 0440}}
      containers:
        - name: agent
          image: your-image
          command: [oarlock, agent, --slots, "8", --keep-mib, "8192", --http, "0.0.0.0:9420",
                    --state-dir, state, --domain, $(DOMAIN)]
          lifecycle:
            postStart:
              # The state folder has kept the drain with which the last pod stopped.
              exec: {command: [sh, -c, "until oarlock drain 127.0.0.1 --undo; do sleep 1; done"]}
            preStop:
              # Allow for a set-up and the supervisors' retire_timeout_s, and stay under the grace period.
              exec: {command: [oarlock, drain, 127.0.0.1, --wait, --timeout, "570"]}
          securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
          workingDir: /home/oarlock
          env:
            - name: OARLOCK_TOKEN
              valueFrom: {secretKeyRef: {name: oarlock, key: token}}
            # The pods of one node fail together. For zones, put domain=ZONE in the controller's hosts file.
            - name: DOMAIN
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - {name: OARLOCK_TLS, value: /etc/oarlock/tls}
            # The image need not know this user, but libraries such as PyTorch want its name and home.
            - {name: USER, value: oarlock}
            - {name: HOME, value: /home/oarlock}
          volumeMounts:
            - {name: tls, mountPath: /etc/oarlock/tls, readOnly: true}
            - {name: home, mountPath: /home/oarlock}
          ports: [{name: agent, containerPort: 7420}, {name: metrics, containerPort: 9420}]
          resources:
            requests: {cpu: "8", memory: 32Gi}
            limits: {memory: 32Gi}
          startupProbe: {httpGet: {path: /healthz, port: metrics}, periodSeconds: 2, failureThreshold: 30}
          # Not /healthz, which fails at a limit that running sessions survive.
          livenessProbe: {httpGet: {path: /metrics, port: metrics}, timeoutSeconds: 5}
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, timeoutSeconds: 5}
