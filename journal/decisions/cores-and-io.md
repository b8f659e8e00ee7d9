# Cores without I/O, and one thin I/O layer

**Problem.** The promises depend on interleavings that real processes reach rarely, and 3,000 agent
processes must fit on one machine.

**Choice.** Each node has one class (`AgentCore`, `BorderCore`, `ControllerCore`, `RecoveryCore`)
that takes time, seeds and messages as inputs. The daemons and the deterministic simulation drive
the same classes. The alternatives below were rejected by argument, not built.

| Decision | Alternative | Reason |
| --- | --- | --- |
| Length-prefixed protobuf over TLS | gRPC streams | gRPC starts a thread pool in every process. Only the controller uses it, toward etcd. |
| Asio and Beast behind small interfaces in `src/io` | Asio types in every daemon | Their templates dominate compile and clang-tidy time. |
| Rootless partitions as rules that the socket layer reads from a mapped file | A proxy per link; `LD_PRELOAD` | A proxy doubles the cost of each packet, and must end TLS to lose single messages. A preloaded library cannot stall a TCP stream under edge-triggered epoll. Real partitions are tested in namespaces and on separate machines. |
| One loopback /16 per local cluster | Free ports on 127.0.0.1 | A restarted node gets its ports back, and the check of underlay source addresses stays in force. |
| Certificates valid from 1970 | Valid from their issue time | A node whose wall clock is behind would reject every peer. |
