# One StatefulSet spans all zones, so that a rolling update stops one node at a time in the whole cluster.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ringlog
spec:
  replicas: 3
  serviceName: ringlog-nodes
  # No node is ready until three are running.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels:
      app.kubernetes.io/name: ringlog
  template:
    metadata:
      labels:
        app.kubernetes.io/name: ringlog
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # The preStop delay, then up to 30 s in which the node flushes.
      terminationGracePeriodSeconds: 40
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        # After a crash, a change of the files' owner looks like a restored backup, and the node then needs both peers.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: ringlog
      containers:
        - name: ringlog
          image: ringlog
          args:
            - serve
            - --node-id=$(POD_NAME)
            - --zone=$(ZONE)
            - --data-dir=/data
            - --http-addr=:3100
            - --rpc-addr=:9095
            - --advertise-addr=$(POD_NAME).ringlog-nodes.$(POD_NAMESPACE).svc
            - --bucket=$(BUCKET)
            - --bucket-credentials-file=/secrets/bucket-credentials
            - --operator-token-file=/secrets/operator-token
            - --tls-cert-file=/tls/tls.crt
            - --tls-key-file=/tls/tls.key
            - --config=/config/limits.yaml
            - --memory-limit=2GiB
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.namespace
            # Kubernetes 1.35 and later copy this label from the machine to the pod.
            - name: ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
            - name: BUCKET
              valueFrom:
                configMapKeyRef:
                  name: ringlog
                  key: bucket
          ports:
            - name: http
              containerPort: 3100
            - name: rpc
              containerPort: 9095
          readinessProbe:
            httpGet:
              scheme: HTTPS
              path: /ready
              port: http
            periodSeconds: 2
          # Not /ready: a restart does not help a node that waits for the bucket or for its peers.
          livenessProbe:
            tcpSocket:
              port: http
            failureThreshold: 6
          # Services and load balancers send requests to a pod for a few seconds after its deletion.
          lifecycle:
            preStop:
              sleep:
                seconds: 10
          resources:
            requests:
              cpu: "2"
              memory: 3Gi
            # The excess over --memory-limit is page cache, through which queries read the write-ahead log.
            limits:
              memory: 3Gi
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - name: data
              mountPath: /data
            - name: config
              mountPath: /config
              readOnly: true
            - name: secrets
              mountPath: /secrets
              readOnly: true
            - name: tls
              mountPath: /tls
              readOnly: true
      volumes:
        - name: config
          configMap:
            name: ringlog
        - name: secrets
          secret:
            secretName: ringlog
            defaultMode: 0440
        - name: tls
          secret:
            secretName: ringlog-tls
            defaultMode: 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests:
            storage: 100Gi
